#include "replication/piece_sender.h"

namespace quorate::replication {
namespace {

constexpr std::size_t kFullFramesInFlight = 32;

}  // namespace

PieceSender::PieceSender(Context& context, LinkId link, const wire::Welcome& welcome)
    : context_(&context), link_(link), repairs_(welcome.repair) {
  if (welcome.rebuild) cursor_ = context.copy.stream().dataset.interleaved_snapshot();
}

bool PieceSender::receive(const wire::Ack& ack) {
  if (ack.piece_frames > acked_frames_ + unacked_frames_.size()) return false;
  for (; acked_frames_ < ack.piece_frames; ++acked_frames_, unacked_frames_.pop_front())
    unacked_bytes_ -= unacked_frames_.front();
  return true;
}

bool PieceSender::receive(const wire::Wanted& wanted) {
  if (!repairs_ || cursor_ || wanted_.size() + wanted.bytes.size() > wire::Wanted::kMaxBytes) return false;
  wanted_ += wanted.bytes;
  if (!wanted.last) return true;
  cursor_ = context_->copy.stream().dataset.snapshot_of(std::exchange(wanted_, {}));
  return cursor_ != nullptr;
}

bool PieceSender::has_room() const {
  return unacked_bytes_ < kFullFramesInFlight * context_->options.frame_bytes;
}

std::size_t PieceSender::send(std::size_t bytes, Brake& brake) {
  piece_.clear();
  const Dataset& dataset = context_->copy.stream().dataset;
  const std::uint64_t repeated = dataset.repeated_bytes();
  const SnapshotCursor::Step step = cursor_->next(piece_, bytes);
  const std::size_t size = piece_.size();
  brake.handled(size, dataset.repeated_bytes() - repeated);
  pinned_ = step == SnapshotCursor::Step::kPinned;
  const bool done = step == SnapshotCursor::Step::kDone;
  using Ends = wire::Piece::Ends;
  std::string_view rest = piece_;
  do {
    const std::string_view part = rest.substr(0, context_->options.frame_bytes);
    rest.remove_prefix(part.size());
    const Ends ends = !rest.empty() ? Ends::kNothing : done ? Ends::kSnapshot : Ends::kPiece;
    wire::send(context_->host, link_, wire::Piece{ends}, part);
    unacked_frames_.push_back(part.size());
  } while (!rest.empty());
  unacked_bytes_ += size;

  if (done) cursor_.reset();
  if (done || size > context_->options.frame_bytes) std::string().swap(piece_);
  return size;
}

}  // namespace quorate::replication
