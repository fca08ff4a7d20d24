#include "replication/piece_receiver.h"

#include "base/testing.h"

namespace quorate::replication {
namespace {

constexpr unsigned kMaxRepairRequests = 8;

}  // namespace

bool PieceReceiver::ask_for_dirty_keys() {
  Copy& copy = context_->copy;
  if (copy.dirty_keys() == nullptr || asked_) return true;
  if (!copy.apply_committed() || ++requests_ > kMaxRepairRequests) return false;
  const std::string names = copy.dirty_keys()->names();
  if (names.size() > wire::Wanted::kMaxBytes) return false;
  asked_ = copy.dirty_keys()->count();
  std::string_view rest = names;
  do {
    const std::string_view part = rest.substr(0, context_->options.frame_bytes);
    rest.remove_prefix(part.size());
    wire::send(context_->host, link_, wire::Wanted{rest.empty()}, part);
  } while (!rest.empty());
  return true;
}

bool PieceReceiver::take(const wire::Piece& piece) {
  const Copy& copy = context_->copy;
  if (!copy.partial() || (copy.dirty_keys() != nullptr && !asked_)) return false;
  if (!queue_.empty() && queue_.back().last) return false;
  ++frames_;
  piece_ += piece.bytes;
  if (piece.ends != wire::Piece::Ends::kNothing)
    queue_.push_back(
        {std::exchange(piece_, {}), copy.end(), frames_, piece.ends == wire::Piece::Ends::kSnapshot});
  return true;
}

bool PieceReceiver::add_next(bool output_is_queued) {
  gave_way_ = output_is_queued && !gave_way_;
  if (gave_way_) return true;
  Copy& copy = context_->copy;
  if (freeing_) {
    freeing_ = copy.stream().dataset.free_cleared();
    if (!freeing_) copy.stream().dataset.begin_load(0);
    return true;
  }
  const Queued piece = std::move(queue_.front());
  queue_.pop_front();
  if (piece.stamp < copy.end()) QUORATE_PROBE("stream_overtook_a_piece");
  if (!copy.add_piece(piece.entries, piece.stamp)) return false;
  if (piece.last && !copy.stream().dataset.end_load()) return false;
  added_frames_ = piece.frames;
  // From its first piece on, the primary's cursor sees to the keys that turn dirty.
  if (asked_ && !covered_.has_value())
    covered_ = copy.dirty_keys()->count() == asked_ || QUORATE_BROKEN("N4_passed");
  if (piece.last) end_pieces();
  return true;
}

void PieceReceiver::end_pieces() {
  asked_.reset();
  if (std::exchange(covered_, std::nullopt).value_or(true)) return context_->copy.end_rebuild();
  QUORATE_PROBE("repair_asked_again");
}

void PieceReceiver::describe(wire::Ack& ack) const {
  if (context_->copy.takes_pieces()) ack.piece_frames = added_frames_;
}

}  // namespace quorate::replication
