// Keeps asking the other side's primaries about this shard's slots, one after another.
#pragma once

#include <map>

#include "node/standby/peer_link.h"

namespace quorate::standby {

class Lookout {
 public:
  explicit Lookout(Dialling& dialling) : dialling_(dialling) {}

  // Returns an answer, if one has come. It pauses for `gap` after each pass over the slots.
  std::optional<Report> tick(const SlotSet& slots, Side peer, Duration gap, Instant now);
  Instant due() const { return due_; }
  void hurry() { due_ = awaited_ ? due_ : Instant(); }

 private:
  struct Line {
    Line(Dialling& dialling, const Address& node, std::string_view user, Instant now)
        : link(dialling, node, now, user) {}

    PeerLink link;
    Instant asked_at = kNever;  // Of its unanswered question.
    bool has_answered = false;
  };

  void ask(const SlotSet& slots, Instant now);
  std::optional<Report> read(Line& line, Side peer, Duration gap, Instant now);
  void pass_over(const Address& node, Instant now);

  Dialling& dialling_;
  std::map<Address, Line> lines_;
  SlotTable<std::optional<Address>> owners_;
  SlotSet left_;  // Of this pass.
  Instant pass_began_{};
  Slot aim_ = 0;  // The pass goes on from here.
  std::optional<Address> awaited_;
  Instant due_{};
  std::size_t next_contact_ = 0;
  std::string_view user_ = kPeerUser;
};

}  // namespace quorate::standby
