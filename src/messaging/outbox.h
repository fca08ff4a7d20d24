// Looks after the messages that a shard's writes have published (P3). Each is written into the shard's stream
// with its write, is passed on once that is committed, and is forgotten when its hub has it. An heir, or a
// shard that gains the write's slot, passes on those that it finds.
#pragma once

#include <functional>

#include "base/random.h"
#include "messaging/rounds.h"

namespace quorate::messaging {

class Outbox {
 public:
  using PassOn = std::function<void(Lane lane, std::string_view post, Instant made_at)>;

  Outbox(Host& host, Rounds& rounds, const Ledger& ledger, std::uint64_t seed, PassOn pass_on)
      : host_(host), rounds_(rounds), ledger_(ledger), random_(seed), pass_on_(std::move(pass_on)) {}

  // With no tenure and no slots, this node does not lead.
  void lead(Tenure tenure, const SlotSet& slots);
  // It is part of the write that is running. release() or doubt() must follow.
  Ledger::Arrival keep(Slot slot, Post post);
  // The same for a message that there is no room for. A notice of loss is kept instead, and serves for all
  // such messages until it may have reached a hub: when `notices_offered` has changed, or its slot is moving.
  Ledger::Arrival give_up(Slot slot, const Post& post, std::uint64_t notices_offered);
  // That message is committed, and so are all before it.
  void release(Ledger::Arrival through, Instant made_at, Instant now);
  // Some messages may or may not be committed, so a round of its own has to show that.
  void doubt();
  void note_taken(PostId id);
  // Returns when it is next due.
  Instant tick(Instant now);

 private:
  struct Notice {
    Ledger::Arrival arrival;
    Slot slot;
    std::uint64_t notices_offered;
  };

  Ledger::Arrival write(Slot slot, Post post);
  Instant forget_taken(Instant now);

  Host& host_;
  Rounds& rounds_;
  const Ledger& ledger_;
  Random random_;
  const PassOn pass_on_;

  Tenure tenure_;
  SlotSet slots_;
  std::array<PostId, kLanes> last_ids_{};
  std::array<PostId, kLanes> last_untaken_{};          // Of this node's own messages that are committed.
  std::array<std::optional<Notice>, kLanes> notices_;  // If that is the last that it has kept in the lane.
  Ledger::Arrival released_ = 0;
  Ledger::Arrival doubted_ = 0;  // Those up to here wait for `round_`.
  Round round_;
  std::vector<PostId> taken_;
  Instant forget_at_ = kNever;
};

}  // namespace quorate::messaging
