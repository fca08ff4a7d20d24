// What a node counts, for INFO, LATENCY and metrics. Totals are since the process started.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/slots.h"
#include "base/time.h"

namespace quorate::node {

// Bucket i counts durations of at most 2^i microseconds that fit no earlier bucket. The last has no bound.
struct Histogram {
  static constexpr std::size_t kBuckets = 26;
  static constexpr Duration bound(std::size_t bucket) { return Duration(std::int64_t{1} << bucket); }

  void add(Duration duration, std::uint64_t times = 1) {
    const auto micros = static_cast<std::uint64_t>(std::max(duration, Duration::zero()).count());
    buckets[std::min<std::size_t>(std::bit_width(micros - (micros != 0)), kBuckets - 1)] += times;
    total_micros += micros * times;
  }
  std::uint64_t count() const;
  // The bound of the bucket that holds this fraction of the durations.
  Duration quantile(double fraction) const;

  std::array<std::uint64_t, kBuckets> buckets{};
  std::uint64_t total_micros = 0;
};

// Written by the bus thread, read by any.
struct BusStats {
  std::atomic<std::uint64_t> datagrams_sent, datagrams_received, bytes_sent, bytes_received;
  std::atomic<std::uint64_t> datagrams_rejected;  // Forged, replayed or under another secret.
  std::atomic<std::uint64_t> table_syncs, table_failures;
};

// All but `bus` belongs to the data thread.
struct Stats {
  std::uint64_t connections_accepted = 0;
  std::uint64_t connections_rejected = 0;  // At maxclients.
  std::uint64_t clients_closed_for_memory = 0;
  std::uint64_t client_bytes_in = 0;
  std::uint64_t client_bytes_out = 0;
  std::uint64_t link_bytes_in = 0;
  std::uint64_t link_bytes_out = 0;
  std::uint64_t links_rejected = 0;

  std::uint64_t commands = 0;
  std::uint64_t commands_per_second = 0;  // Lately.
  std::uint64_t requests_held = 0;        // Waited, unexecuted, for their slot to be served.
  std::uint64_t redirects = 0;
  std::uint64_t refusals = 0;
  std::uint64_t in_doubt = 0;
  std::uint64_t broadcasts_dropped = 0;

  std::vector<Histogram> command_time;  // By Command::id: how long it ran.
  std::vector<std::uint64_t> slot_commands = std::vector<std::uint64_t>(kLibrarySlot + 1);
  Histogram confirmation_wait;  // From a command's end until its reply may leave.

  BusStats bus{};
};

}  // namespace quorate::node
