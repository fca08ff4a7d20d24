#include "replication/piece_sender.h"

namespace quorate::replication {
namespace {

constexpr std::uint64_t kPieceFramesInFlight = 64;

}  // namespace

PieceSender::PieceSender(Context& context, LinkId link, const wire::Welcome& welcome)
    : context_(&context), link_(link), repairs_(welcome.repair) {
  if (welcome.rebuild) cursor_ = context.copy.stream().dataset.snapshot(SlotSet::all());
}

bool PieceSender::receive(const wire::Ack& ack) {
  if (ack.piece_frames > frames_) return false;
  acked_frames_ = ack.piece_frames;
  return true;
}

bool PieceSender::receive(const wire::Wanted& wanted) {
  if (!repairs_ || cursor_ || wanted_.size() + wanted.bytes.size() > wire::Wanted::kMaxBytes) return false;
  wanted_ += wanted.bytes;
  if (!wanted.last) return true;
  cursor_ = context_->copy.stream().dataset.snapshot_of(std::exchange(wanted_, {}));
  return cursor_ != nullptr;
}

bool PieceSender::send(Brake& brake) {
  if (frames_ - acked_frames_ >= kPieceFramesInFlight) return false;

  piece_.clear();
  const Dataset& dataset = context_->copy.stream().dataset;
  const std::uint64_t repeated = dataset.repeated_bytes();
  const SnapshotCursor::Step step = cursor_->next(piece_, 2 * context_->options.step_bytes());
  brake.handled(piece_.size(), dataset.repeated_bytes() - repeated);
  pinned_ = step == SnapshotCursor::Step::kPinned;
  const bool done = step == SnapshotCursor::Step::kDone;
  using Ends = wire::Piece::Ends;
  std::string_view rest = piece_;
  do {
    const std::string_view part = rest.substr(0, context_->options.frame_bytes);
    rest.remove_prefix(part.size());
    const Ends ends = !rest.empty() ? Ends::kNothing : done ? Ends::kSnapshot : Ends::kPiece;
    wire::send(context_->host, link_, wire::Piece{ends}, part);
    ++frames_;
  } while (!rest.empty());

  if (done) cursor_.reset();
  if (done || piece_.size() > context_->options.frame_bytes) std::string().swap(piece_);
  return true;
}

}  // namespace quorate::replication
