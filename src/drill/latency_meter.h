// Measures one shard's write latency as clients that arrive every millisecond would see it.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "client/cluster_client.h"

namespace quorate::drill {

class LatencyMeter {
 public:
  struct Figures {
    Duration p99{};
    Duration worst{};
  };

  // Starts to write to a key in `slot`.
  LatencyMeter(std::vector<Address> seeds, const client::Access& access, Slot slot);

  // For those that arrived in that time. One that still waits counts with its wait so far.
  Figures between(Instant from, Instant until) const;

 private:
  void run(const std::stop_token& stop);

  client::ClusterClient client_;
  const Slot slot_;
  const Instant start_;
  mutable std::mutex mutex_;
  std::vector<Duration> latencies_;  // Of each arrival in turn. Under mutex_.
  std::jthread thread_;
};

}  // namespace quorate::drill
