// The follower's half of a full copy or a repair: gathers the pieces that come on one link, and adds them to
// the copy.
#pragma once

#include "replication/context.h"
#include "replication/frames.h"

namespace quorate::replication {

class PieceReceiver {
 public:
  PieceReceiver(Context& context, LinkId link) : context_(&context), link_(link) {}

  // Each is false if the link must be closed.
  bool take(const wire::Piece& piece);
  // Does nothing unless the copy is being repaired, and no request is open.
  bool ask_for_dirty_keys();

  // Fills in what an acknowledgement says of the pieces.
  void describe(wire::Ack& ack) const;

 private:
  void end_pieces();

  Context* context_;
  LinkId link_;
  std::string piece_;
  std::uint64_t frames_ = 0;

  // For a repair.
  unsigned requests_ = 0;
  std::optional<std::size_t> asked_;  // How many keys the request that is being answered named.
  std::optional<bool> covered_;       // Whether that was still all of them when its first piece came.
};

}  // namespace quorate::replication
