// A drill's clients: two lanes for each shard, each with a few threads.
#pragma once

#include <deque>
#include <thread>

#include "client/slot_map.h"
#include "drill/lane_client.h"
#include "drill/timeline.h"

namespace quorate::drill {

struct LoadOptions {
  unsigned rate = 3000;                // Requests a second, at most, from all steady clients together.
  unsigned clients = 3;                // Steady clients on each lane.
  std::vector<std::string> workloads;  // Empty for all that the cluster supports.
  std::optional<Address> gateway;      // Further clients go through it.
};

class Load {
 public:
  // Starts the clients. `nodes` may add to those in the map.
  Load(const client::SlotMap& map, std::vector<Address> nodes, const client::Access& access,
       const LoadOptions& options, std::uint64_t seed, Timeline& timeline);

  std::deque<Lane>& lanes() { return lanes_; }
  const ClientContext& context() const { return context_; }

  // Stops the clients, and reads back all that they wrote outside the `lost` slots.
  check::History finish(const SlotSet& lost);

 private:
  std::vector<const Workload*> choose_workloads(const client::SlotMap::Range& range,
                                                const LoadOptions& options);

  void check_gateway();

  Timeline& timeline_;
  std::string run_;
  ClientContext context_;
  std::deque<Lane> lanes_;
  std::vector<std::jthread> threads_;
};

}  // namespace quorate::drill
