// The follower's half of a full copy or a repair: gathers the pieces that come on one link, and adds them to
// the copy. They wait in a queue, which the primary's window bounds, so that the stream behind them is logged
// and acknowledged first.
#pragma once

#include <deque>

#include "replication/context.h"
#include "replication/frames.h"

namespace quorate::replication {

class PieceReceiver {
 public:
  // The copy has begun its rebuild or its repair, if it needs one.
  PieceReceiver(Context& context, LinkId link)
      : context_(&context),
        link_(link),
        freeing_(context.copy.partial() && context.copy.dirty_keys() == nullptr) {}

  // Until this ends, nothing else may apply the stream, which must stop at each piece's stamp.
  bool waiting() const { return freeing_ || !queue_.empty(); }

  // Each is false if the link must be closed.
  bool take(const wire::Piece& piece);
  // Adds the oldest piece that waits. With `output_is_queued`, it may leave that to the next call.
  bool add_next(bool output_is_queued);
  // Does nothing unless the copy is being repaired, and no request is open.
  bool ask_for_dirty_keys();

  // Fills in what an acknowledgement says of the pieces.
  void describe(wire::Ack& ack) const;

 private:
  struct Queued {
    std::string entries;
    Offset stamp;
    std::uint64_t frames;  // That had come by its end.
    bool last;
  };

  void end_pieces();

  Context* context_;
  LinkId link_;
  // Old data gives no memory back until nearly all of it is freed, so a rebuild begins with that.
  bool freeing_;
  std::string piece_;
  std::deque<Queued> queue_;
  std::uint64_t frames_ = 0;
  std::uint64_t added_frames_ = 0;
  bool gave_way_ = false;

  // For a repair.
  unsigned requests_ = 0;
  std::optional<std::size_t> asked_;  // How many keys the request that is being answered named.
  std::optional<bool> covered_;       // Whether that was still all of them when its first piece came.
};

}  // namespace quorate::replication
