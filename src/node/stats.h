// What a node counts, for INFO, LATENCY and metrics. Totals are since the process started.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slots.h"
#include "os/clock.h"
#include "serving/stats.h"

namespace quorate::node {

// A text that one thread sets and another reads.
class SharedText {
 public:
  void set(std::string text) {
    const std::lock_guard lock(mutex_);
    text_ = std::move(text);
  }
  std::string get() const {
    const std::lock_guard lock(mutex_);
    return text_;
  }

 private:
  mutable std::mutex mutex_;
  std::string text_;
};

// Written by the bus thread, read by any.
struct BusStats {
  std::atomic<std::uint64_t> datagrams_sent, datagrams_received, bytes_sent, bytes_received;
  std::atomic<std::uint64_t> datagrams_rejected;  // Forged, replayed or under another secret.
  std::atomic<std::uint64_t>
      datagrams_unsigned;  // Those of them that are not signed with this node's secret.
  SharedText last_unsigned_from;
  std::atomic<std::uint64_t> table_syncs, table_failures;
};

// All but `bus` belongs to the data thread.
struct Stats : serving::Stats {
  std::uint64_t connections_accepted = 0;
  std::uint64_t connections_rejected = 0;  // At maxclients.
  std::uint64_t reads_forwarded = 0;       // Each pipeline counts once.
  std::uint64_t clients_closed_for_memory = 0;
  // By user. It includes what gateways say that they have refused for this node.
  std::map<std::string, std::uint64_t, std::less<>> requests_shed;
  std::uint64_t client_reads = 0;
  std::uint64_t client_bytes_in = 0;
  std::uint64_t client_bytes_out = 0;
  std::uint64_t link_bytes_in = 0;
  std::uint64_t link_bytes_out = 0;
  std::uint64_t links_rejected = 0;
  std::string last_link_rejection;  // The peer, and why.

  std::uint64_t commands = 0;
  std::uint64_t commands_per_second = 0;  // Lately.
  std::uint64_t broadcasts_dropped = 0;
  std::size_t peak_memory = 0;

  std::vector<Histogram> command_time;  // By Command::id: how long it ran.
  std::vector<std::uint64_t> slot_commands = std::vector<std::uint64_t>(kLibrarySlot + 1);

  std::map<std::string_view, std::uint64_t> totals_at_reset;  // By their names in INFO.
  std::optional<Instant> last_seen_following;                 // Sampled about once a second.

  // Takes the count of snapshots that have been saved, and so learns when the latest was.
  void note_snapshots(std::uint64_t saved) {
    if (std::exchange(snapshots_seen, saved) != saved) last_snapshot_micros = os::unix_micros();
  }
  std::uint64_t snapshots_seen = 0;
  std::int64_t last_snapshot_micros = os::unix_micros();

  BusStats bus{};
};

}  // namespace quorate::node
