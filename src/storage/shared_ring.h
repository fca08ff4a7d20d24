// What a run leaves of its Ring in shared memory, where it outlives the process: how far the log reached and
// was synced, and the unsynced bytes that the run has promised to keep.
//
// At first it takes every byte, as it is. Once it is
// encrypted, it takes bytes only when it is asked to.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "storage/ring.h"
#include "storage/ring_key.h"

namespace quorate::storage {

class SharedRing {
 public:
  static constexpr std::size_t kHeaderBytes = 128;

  explicit SharedRing(std::span<char> region) : region_(region) {}

  // ---- The data thread ----

  void start_at(std::uint64_t position);
  // The log now reaches `end`. Call it before the head of `ring` moves there.
  void extend(const Ring& ring, std::uint64_t end);
  void encrypt(RingKey& key, RingId id);
  // Once it is encrypted: takes the bytes of `ring` that it lacks.
  void keep(const Ring& ring, RingKey& key, RingId id);
  // Says whether any node may delete it, once its run is dead and its folder is gone.
  void set_dispensable(bool dispensable);

  // ---- Whichever thread writes the log ----

  // Call it before the Ring's tail moves there.
  void note_synced(std::uint64_t position);

  // ---- Any thread ----

  bool encrypted() const;
  bool dispensable() const;
  // Every byte before this is synced, or is here.
  std::uint64_t kept() const;
  // How much of the log was ever synced. A folder with less has lost some of it.
  std::uint64_t synced() const;

  // What a dead run's region holds from `position` on, if it still has all that the run kept of that.
  static std::optional<std::string> remainder(std::string region, std::uint64_t position, RingKey& key,
                                              RingId id);

 private:
  std::atomic_ref<std::uint64_t> counter(std::size_t at) const;
  std::span<char> bytes() const { return region_.subspan(kHeaderBytes); }

  std::span<char> region_;
};

}  // namespace quorate::storage
