// The setting of stories about sick machines.
#pragma once

#include <nlohmann/json.hpp>

#include "sim/faults/ailments.h"
#include "sim/latency.h"
#include "sim/stories/story.h"

namespace quorate::sim {

// Shard 0 is under steady load, and its latency in good health is known.
struct Ward : Story {
  explicit Ward(const Plan& plan = {.shards = 5, .racks = 5}) : Story(plan) {}

  Task inflict(std::string_view name, const Nodes& nodes) { return ailment(name).inflict(*this, nodes); }
  bool in_sync(NodeNumber node) const { return std::ranges::count(copies(0), node) > 0; }
  double seconds_until_out(NodeNumber node) {
    const Instant since = now();
    run_until([&] { return !in_sync(node); }, 10s, 1ms);
    return seconds(now() - since);
  }
  std::string diagnosis(NodeNumber witness) {
    const nlohmann::json status = nlohmann::json::parse(ask(*this, witness, "STATUS", "").text);
    for (const nlohmann::json& problem : status.at("problems")) {
      if (problem.at("kind") == "slow") return problem.at("text");
    }
    return "";
  }
  std::uint64_t full_copies() const {
    std::uint64_t count = 0;
    for (const NodeNumber node : all()) {
      if (process(node) != nullptr) count += process(node)->data().replica().stats().counters.rebuilds;
    }
    return count;
  }

  void discharge() {
    meter.stop();
    heal();
  }

  LatencyMeter meter{*this, key_of(0)};
  const Duration calm = meter.p99_over(1500ms);
};

}  // namespace quorate::sim
