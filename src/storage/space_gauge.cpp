#include "storage/space_gauge.h"

#include <algorithm>
#include <utility>

namespace quorate::storage {
namespace {

constexpr Duration kMeasureEvery = 500ms;
constexpr std::uint64_t kMarginsInDisk = 16;
constexpr std::uint64_t kLargestMargin = 64 << 20;

}  // namespace

SpaceGauge::SpaceGauge(FileSystem& files)
    : files_(files),
      at_start_(files.space()),
      margin_(at_start_ ? std::min(at_start_->capacity / kMarginsInDisk, kLargestMargin) : 0) {}

std::size_t SpaceGauge::fitting_segment(std::size_t wanted) const {
  return at_start_ ? std::min<std::uint64_t>(wanted, at_start_->capacity / kMarginsInDisk / 4) : wanted;
}

bool SpaceGauge::becomes_due(std::uint64_t logged, Instant now) {
  if (!at_start_ || (now < due_at_ && logged < due_at_logged_)) return false;
  due_at_ = now + kMeasureEvery;
  due_at_logged_ = logged + margin_;
  return !due_.exchange(true);
}

std::optional<replication::Disk::Space> SpaceGauge::space(std::uint64_t logged) const {
  const std::uint64_t full_at = full_at_.load(std::memory_order_relaxed);
  if (full_at == UINT64_MAX) return std::nullopt;
  return replication::Disk::Space{full_at - std::min(full_at, logged), margin_,
                                  reusable_.load(std::memory_order_relaxed)};
}

void SpaceGauge::measure(std::uint64_t written, std::uint64_t as_good_as_free) {
  due_ = false;
  const std::optional<FileSystem::Space> space = files_.space();
  if (!space) return;
  reusable_ = as_good_as_free;
  full_at_ = written + space->free + as_good_as_free;
  if (space->free > 4 * kReserveBytes && !std::exchange(reserved_, true))
    files_.reserve(kReserveName, kReserveBytes);
}

}  // namespace quorate::storage
