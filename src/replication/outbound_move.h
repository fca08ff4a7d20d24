// The source's side of a slot move (S15): sends an Export of the slots, stops them, and reports the end.
#pragma once

#include <deque>

#include "replication/export.h"
#include "replication/frames.h"
#include "replication/rounds.h"

namespace quorate::replication {

class OutboundMove {
 public:
  OutboundMove(Context& context, Rounds& rounds, Transfer transfer, std::shared_ptr<Export> source,
               Instant now);

  // Whether commands on `slot`, or on the whole shard if it is empty, must wait.
  bool stops(std::optional<Slot> slot) const;
  // A chosen record of this shard has dropped the slots or abandoned the move, or none can drop them.
  bool over() const;
  LinkId link() const { return link_; }

  // Goes on over that link, unless another has begun to carry the move.
  bool offer(LinkId link, MoveId id);
  bool receive(const wire::Receipt& receipt, Instant now);
  void link_closed(Instant now);
  Instant turn(Instant now);
  void stalled(Instant now, Duration length) { progress_at_ = std::min(now, progress_at_ + length); }
  void close_link();
  // As Brake::write_limit. Being up to date is not enough for a move, which needs a lull to stop its slots
  // in.
  Offset write_limit(Instant now) {
    return stage_ == Stage::kCopying ? source_->write_limit(now) : kNoWriteLimit;
  }

 private:
  enum class Stage {
    kOffering,  // Retried freely. Cargo goes on one link only, so no earlier try can spoil a later one.
    kCopying,
    kDraining,    // The slots are stopped, and their last changes are being sent.
    kConfirming,  // All is sent. Both shards must confirm it.
    kCopied,
    kFailed,
  };

  Duration patience() const;
  Instant send_chunks(Instant now);
  std::optional<std::size_t> send_chunk(Instant now);  // As BulkPace::Step.
  void end(Stage stage, std::string_view why);

  Context& context_;
  Rounds& rounds_;
  const Transfer transfer_;
  std::shared_ptr<Export> source_;
  Stage stage_ = Stage::kOffering;
  LinkId link_;
  Instant retry_at_{};
  bool declined_ = false;  // The target has turned an Offer down, so the path to it works.
  Instant progress_at_;
  Duration longest_wait_{};  // For a receipt, while the slots were served.
  Round committed_;
  std::string chunk_;
  std::size_t chunks_sent_ = 0;
  std::uint64_t frames_sent_ = 0;
  std::uint64_t frames_confirmed_ = 0;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t bytes_confirmed_ = 0;
  std::deque<std::size_t> unconfirmed_;  // The sizes of the frames in flight.
  BulkPace pace_{BulkPace::kFarDisks};
  Round last_round_;
};

}  // namespace quorate::replication
