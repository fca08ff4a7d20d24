// The primary's half of a full copy or a repair: walks the dataset, and sends its pieces to one follower.
#pragma once

#include <deque>

#include "replication/brake.h"
#include "replication/context.h"
#include "replication/frames.h"

namespace quorate::replication {

class PieceSender {
 public:
  PieceSender(Context& context, LinkId link, const wire::Welcome& welcome);

  bool walking() const { return cursor_ != nullptr; }
  // The stream must wait, so that the next piece gets the same stamp.
  bool pinned() const { return pinned_; }

  // False if it acknowledges what was never sent.
  bool receive(const wire::Ack& ack);
  // False if the follower is not repairing itself, or the request is malformed.
  bool receive(const wire::Wanted& wanted);
  // False while the follower has too much that it has not passed on to its disk.
  bool has_room() const;
  // Sends a piece of about that size, which gets the stamp of the stream sent so far. Returns its size.
  std::size_t send(std::size_t bytes, Brake& brake);

 private:
  Context* context_;
  LinkId link_;
  bool repairs_;
  std::string wanted_;
  std::unique_ptr<SnapshotCursor> cursor_;
  bool pinned_ = false;
  std::uint64_t acked_frames_ = 0;
  std::deque<std::size_t> unacked_frames_;  // Their sizes.
  std::size_t unacked_bytes_ = 0;
  std::string piece_;
};

}  // namespace quorate::replication
