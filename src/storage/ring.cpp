#include "storage/ring.h"

#include <algorithm>
#include <atomic>

namespace quorate::storage {
namespace {

// Each thread writes to a cache line of its own.
constexpr std::size_t kHeadAt = 0;
constexpr std::size_t kTailAt = 64;
constexpr std::size_t kSyncedAt = 72;

std::atomic_ref<std::uint64_t> counter(std::span<char> region, std::size_t at) {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(region.data() + at));
}

}  // namespace

std::uint64_t Ring::head() const { return counter(region_, kHeadAt).load(); }

std::uint64_t Ring::tail() const { return counter(region_, kTailAt).load(); }

void Ring::start_at(std::uint64_t position) {
  counter(region_, kTailAt).store(position);
  counter(region_, kHeadAt).store(position);
}

bool Ring::push(std::initializer_list<std::string_view> parts) {
  std::uint64_t at = head();
  std::size_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  if (at + size - tail() > capacity()) return false;
  for (std::string_view part : parts) {
    while (!part.empty()) {
      const std::size_t within = at % capacity();
      const std::size_t taken = part.copy(region_.data() + kHeaderBytes + within, capacity() - within);
      part.remove_prefix(taken);
      at += taken;
    }
  }
  counter(region_, kHeadAt).store(at);
  return true;
}

Ring::Slice Ring::read(std::uint64_t from, std::uint64_t to) const {
  const std::string_view all(region_.data() + kHeaderBytes, capacity());
  const std::string_view first = all.substr(from % capacity(), to - from);
  return {{first, all.substr(0, to - from - first.size())}, kHeaderBytes + from % capacity()};
}

// A killed node's ring may outlive its folder, so it keeps no value that it does not need.
void Ring::free_to(std::uint64_t position) {
  for (const std::string_view part : read(tail(), position).parts)
    std::ranges::fill(region_.subspan(part.data() - region_.data(), part.size()), '\0');
  counter(region_, kTailAt).store(position);
}

std::uint64_t Ring::synced() const {
  return region_.size() > kHeaderBytes ? counter(region_, kSyncedAt).load() : 0;
}

void Ring::set_synced(std::uint64_t position) { counter(region_, kSyncedAt).store(position); }

std::optional<std::string> Ring::remainder(std::string region, std::uint64_t position) {
  if (region.size() <= kHeaderBytes) return std::nullopt;
  const Ring ring(region);
  if (position < std::max(ring.tail(), ring.synced()) || position > ring.head() ||
      ring.head() - ring.tail() > ring.capacity()) {
    return std::nullopt;
  }
  const auto [first, rest] = ring.read(position, ring.head()).parts;
  return std::string(first).append(rest);
}

}  // namespace quorate::storage
