#include "storage/shared_ring.h"

#include <algorithm>

#include "base/testing.h"

namespace quorate::storage {
namespace {

// This is a stored format: see docs/dev/file-formats.md before changing it.
// Each thread writes to a cache line of its own.
constexpr std::size_t kHeadAt = 0;
constexpr std::size_t kKeptAt = 8;
constexpr std::size_t kEncryptedFromAt = 16;
constexpr std::size_t kFingerprintAt = 24;
constexpr std::size_t kDispensableAt = 32;
constexpr std::size_t kTailAt = 64;
constexpr std::size_t kSyncedAt = 72;

// A bit of the head. A release that does not know it finds the head too far from the tail, and takes no
// bytes.
constexpr std::uint64_t kEncrypted = std::uint64_t{1} << 63;

}  // namespace

std::atomic_ref<std::uint64_t> SharedRing::counter(std::size_t at) const {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(region_.data() + at));
}

void SharedRing::start_at(std::uint64_t position) {
  counter(kTailAt) = position;
  counter(kHeadAt) = position;
}

void SharedRing::extend(const Ring& ring, std::uint64_t end) {
  if (encrypted()) {
    counter(kHeadAt) = end | kEncrypted;
    return;
  }
  const Ring::Slice slice = ring.read(ring.head(), end);
  const auto places = places_in(bytes(), ring.head(), end);
  for (const std::size_t i : {0, 1}) std::ranges::copy(slice.parts[i], places[i].begin());
  counter(kHeadAt) = end;
}

void SharedRing::encrypt(RingKey& key, RingId id) {
  const std::uint64_t head = counter(kHeadAt);
  counter(kKeptAt) = head;
  counter(kEncryptedFromAt) = head;
  counter(kFingerprintAt) = key.fingerprint(id);
  counter(kHeadAt) = head | kEncrypted;
}

void SharedRing::keep(const Ring& ring, RingKey& key, RingId id) {
  std::uint64_t at = std::max(kept(), ring.tail());
  if (at == ring.head()) return;
  const Ring::Slice slice = ring.read(at, ring.head());
  const auto places = places_in(bytes(), at, ring.head());
  for (const std::size_t i : {0, 1}) {
    key.apply(id, at, slice.parts[i], places[i].data());
    at += places[i].size();
  }
  counter(kKeptAt) = at;
}

void SharedRing::set_dispensable(bool dispensable) {
  if (dispensable != this->dispensable()) counter(kDispensableAt) = dispensable ? 1 : 0;
}

// It keeps no byte that it does not need, and pages of zeros can be freed once the run is dead.
void SharedRing::note_synced(std::uint64_t position) {
  counter(kSyncedAt) = position;
  const std::uint64_t tail = counter(kTailAt);
  for (const std::span<char> place : places_in(bytes(), tail, std::clamp(kept(), tail, position)))
    std::ranges::fill(place, '\0');
  counter(kTailAt) = position;
}

bool SharedRing::encrypted() const { return (counter(kHeadAt) & kEncrypted) != 0; }

bool SharedRing::dispensable() const { return encrypted() && counter(kDispensableAt) != 0; }

std::uint64_t SharedRing::kept() const {
  const std::uint64_t head = counter(kHeadAt);
  return head & kEncrypted ? counter(kKeptAt).load() : head;
}

std::uint64_t SharedRing::synced() const {
  return region_.size() > kHeaderBytes ? counter(kSyncedAt).load() : 0;
}

std::optional<std::string> SharedRing::remainder(std::string region, std::uint64_t position, RingKey& key,
                                                 RingId id) {
  if (region.size() <= kHeaderBytes) return std::nullopt;
  const SharedRing ring(region);
  const std::uint64_t head = ring.counter(kHeadAt) & ~kEncrypted;
  const std::uint64_t tail = ring.counter(kTailAt);
  const std::uint64_t end = std::max(position, ring.kept());
  if (position < std::max(tail, ring.synced()) || end > head || head - tail > ring.bytes().size())
    return std::nullopt;
  std::string rest;
  for (const std::span<char> place : places_in(ring.bytes(), position, end))
    rest.append(place.data(), place.size());

  const std::uint64_t from = std::max(position, ring.counter(kEncryptedFromAt).load());
  if (!ring.encrypted() || from >= end) return rest;
  if (key.fingerprint(id) != ring.counter(kFingerprintAt)) return std::nullopt;
  QUORATE_PROBE("ring_decrypted");
  key.apply(id, from, std::string_view(rest).substr(from - position), &rest[from - position]);
  return rest;
}

}  // namespace quorate::storage
