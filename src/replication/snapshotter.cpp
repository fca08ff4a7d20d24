#include "replication/snapshotter.h"

#include <algorithm>
#include <utility>

#include "base/testing.h"

namespace quorate::replication {
namespace {

// A walk takes a step this often. It also goes twice as fast as the stream, so that it outruns the log.
constexpr Duration kStepEvery = 500us;
constexpr std::uint64_t kMostStepsInATurn = 128;
constexpr std::uint64_t kMostStepsForOne = 16;
constexpr std::size_t kSmallestStepsInOne = 16;

}  // namespace

Snapshotter::Snapshotter(const Options& options, Stream& stream, Disk& disk, ProcessorClock clock)
    : options_(options),
      stream_(stream),
      disk_(disk),
      clock_(std::move(clock)),
      step_bytes_(options.step_bytes()) {}

void Snapshotter::begin(std::string start, bool walk) {
  disk_.begin_snapshot();
  disk_.add_piece(std::move(start), false);
  state_ = State::kCollecting;
  stamp_ = stepped_to_ = stream_.applied;
  pinned_ = false;
  brake_ = Brake(options_, stream_.end());
  cursor_ = walk ? stream_.dataset.interleaved_snapshot() : nullptr;
}

std::string Snapshotter::stamped() {
  if (!pinned_) stamp_ = stream_.applied;
  std::string piece;
  ByteWriter(piece).fixed(stamp_);
  return piece;
}

void Snapshotter::add(std::string_view entries) {
  if (state_ == State::kCollecting) pass_on(std::move(stamped().append(entries)));
}

void Snapshotter::pass_on(std::string piece) {
  const bool compress = stream_.dataset.repeats_names(std::string_view(piece).substr(sizeof stamp_));
  disk_.add_piece(std::move(piece), compress);
}

void Snapshotter::end() {
  cursor_.reset();
  if (state_ == State::kCollecting) state_ = State::kCollected;
}

void Snapshotter::cancel() {
  cursor_.reset();
  if (!idle()) disk_.cancel_snapshot();
  state_ = State::kIdle;
}

Instant Snapshotter::walk(Instant now) {
  if (!cursor_ || !disk_.snapshot_has_room()) return kNever;
  const std::size_t full_step = options_.step_bytes();
  if (now < stepped_at_ + kStepEvery && stream_.applied < stepped_to_ + full_step / 2) {
    return stepped_at_ + kStepEvery;
  }
  stepped_at_ = now;
  const Offset from = std::min(stream_.applied, std::exchange(stepped_to_, stream_.applied));
  const std::uint64_t owed = 2 * (stream_.applied - from);
  // Steps are counted to the nearest, so half of one may be left out.
  const std::size_t bytes = std::clamp<std::uint64_t>(2 * owed, step_bytes_, full_step);
  const std::uint64_t wanted = std::clamp<std::uint64_t>(owed / bytes, 1, kMostStepsInATurn);
  // Repeated names bring it no nearer to its end.
  const std::uint64_t before = stream_.dataset.repeated_bytes();
  const auto due = [&] {
    const std::uint64_t in_vain = (stream_.dataset.repeated_bytes() - before + bytes / 2) / bytes;
    return std::min({wanted + in_vain, wanted * kMostStepsForOne, kMostStepsInATurn});
  };
  const Duration began = clock_();
  for (std::uint64_t steps = 0; steps < due() && cursor_ && disk_.snapshot_has_room(); ++steps) step(bytes);
  fit_steps(wanted * bytes, clock_() - began);
  return now + kStepEvery;
}

// What a byte costs depends on the values and on the machine. Steps grow by degrees, since a few cheap values
// say little of the next.
void Snapshotter::fit_steps(std::uint64_t bytes, Duration took) {
  if (took <= Duration::zero()) return;
  const std::size_t full_step = options_.step_bytes();
  const std::uint64_t fitting = bytes * options_.timing.compaction_turn / took;
  step_bytes_ = std::clamp<std::uint64_t>(fitting, full_step / kSmallestStepsInOne + 1,
                                          std::min(2 * step_bytes_, full_step));
}

void Snapshotter::step(std::size_t bytes) {
  std::string piece = stamped();
  piece.reserve(bytes + bytes / 8);
  const std::uint64_t repeated = stream_.dataset.repeated_bytes();
  const SnapshotCursor::Step step = cursor_->next(piece, bytes);
  pinned_ = step == SnapshotCursor::Step::kPinned;
  brake_.handled(piece.size(), stream_.dataset.repeated_bytes() - repeated);
  pass_on(std::move(piece));
  if (step == SnapshotCursor::Step::kDone) end();
}

bool Snapshotter::may_publish(Offset commit) const { return state_ == State::kCollected && commit >= stamp_; }

void Snapshotter::publish() {
  disk_.publish_snapshot();
  state_ = State::kPublishing;
}

Snapshotter::Outcome Snapshotter::poll() {
  if (idle()) return Outcome::kPending;
  const Disk::Snapshot fate = disk_.snapshot();
  if (fate == Disk::Snapshot::kWriting) return Outcome::kPending;
  cursor_.reset();
  state_ = State::kIdle;
  if (fate == Disk::Snapshot::kPublished) return Outcome::kPublished;
  QUORATE_PROBE("snapshot_failed");
  return Outcome::kFailed;
}

}  // namespace quorate::replication
