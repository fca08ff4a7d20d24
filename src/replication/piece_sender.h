// The primary's half of a full copy or a repair: walks the dataset, and sends its pieces to one follower.
#pragma once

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
  // Sends the next piece, which gets the stamp of the stream sent so far. False if the window is full.
  bool send(Brake& brake);

 private:
  Context* context_;
  LinkId link_;
  bool repairs_;
  std::string wanted_;
  std::unique_ptr<SnapshotCursor> cursor_;
  bool pinned_ = false;
  std::uint64_t frames_ = 0;
  std::uint64_t acked_frames_ = 0;
  std::string piece_;
};

}  // namespace quorate::replication
