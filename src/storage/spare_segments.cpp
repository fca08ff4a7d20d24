#include "storage/spare_segments.h"

#include <system_error>

#include "base/testing.h"

namespace quorate::storage {

SpareSegments::SpareSegments(FileSystem& files, const Options& options, RingId ring)
    : files_(files), options_(options), ring_(ring) {
  for (const std::string& name : files.list()) {
    if (name.starts_with(kSparePrefix)) push({name, files.open(name)->size(), false});
  }
}

bool SpareSegments::set_limit(std::uint64_t bytes) {
  limit_.store(bytes, std::memory_order_relaxed);
  return this->bytes() > bytes && !trim_due_.exchange(true);
}

// An earlier run's segment may have been set aside as damaged, under a second name.
void SpareSegments::retire(const std::vector<Segment>& segments) {
  std::vector<Spare> kept;
  const auto offer = [&](bool usable) {
    for (Spare& spare : kept) push({std::move(spare.name), spare.bytes, usable});
  };
  try {
    std::uint64_t total = bytes();
    // The log would use only the start of a longer file, and the rest would be wasted for good.
    const std::uint64_t longest = options_.segment_bytes / 4 * 5 + options_.small_block_bytes;
    for (const Segment& segment : segments) {
      const bool own = segment.ring == ring_ && total < limit_;
      const std::uint64_t size = own ? files_.open(segment.name())->size() : 0;
      if (!own || size > longest || total + size > limit_) {
        files_.remove(segment.name());
        continue;
      }
      const std::string name = kSparePrefix + std::to_string(segment.number);
      files_.rename(segment.name(), name);
      kept.push_back({name, size});
      total += size;
    }
    // Or a power cut could leave new blocks under the old name.
    if (!kept.empty()) files_.sync_names();
  } catch (const std::system_error&) {
    offer(false);
    throw;
  }
  offer(true);
}

std::unique_ptr<File> SpareSegments::take_as(const std::string& name) {
  const std::optional<Spare> spare = pop(true);
  if (!spare) return nullptr;
  try {
    files_.rename(spare->name, name);
  } catch (const std::system_error&) {
    push({spare->name, spare->bytes, false});  // An operator may have removed it.
    return nullptr;
  }
  QUORATE_PROBE("segment_recycled");
  return files_.open(name);
}

bool SpareSegments::trim() {
  trim_due_ = false;
  const std::optional<Spare> spare = pop(false);
  try {
    if (spare) files_.remove(spare->name);
  } catch (const std::system_error&) {
    // The next run removes it.
  }
  return spare.has_value();
}

void SpareSegments::push(Spare spare) {
  const std::lock_guard lock(mutex_);
  bytes_ += spare.bytes;
  spares_.push_back(std::move(spare));
}

// The oldest spare, if it is one to write over, or else if it is one to remove.
std::optional<SpareSegments::Spare> SpareSegments::pop(bool to_use) {
  const std::lock_guard lock(mutex_);
  if (spares_.empty() || to_use != (spares_.front().usable && bytes_ <= limit_)) return std::nullopt;
  Spare spare = std::move(spares_.front());
  spares_.pop_front();
  bytes_ -= spare.bytes;
  return spare;
}

}  // namespace quorate::storage
