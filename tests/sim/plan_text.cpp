// Plans as text, which is how those that have failed are kept.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <stdexcept>

#include "sim/plan.h"

namespace quorate::sim {
namespace {

using Weights = decltype(FaultPlan::weights);
using Fields = std::map<std::string, std::string>;

// Every timer follows these.
void visit_timeouts(auto& timeouts, const auto& visit) {
  visit("node_timeout", timeouts.node_timeout);
  visit("evict_after", timeouts.evict_after);
  visit("slow_margin", timeouts.slow_margin);
}

void visit_fields(auto& plan, const auto& visit) {
  visit("seed", plan.seed);
  visit("mix", plan.mix);
  visit("scenario", plan.scenario);
  visit("shards", plan.shards);
  visit("replicas", plan.replicas);
  visit("spares", plan.spares);
  visit("racks", plan.racks);
  visit("nodes_per_host", plan.nodes_per_host);
  visit("folders", plan.folders);
  visit("followed", plan.followed);

  visit_timeouts(plan.replication.timing.given, visit);
  visit("replace_after", plan.cluster.timing.replace_after);
  visit("rebalance_after", plan.cluster.timing.rebalance_after);
  visit("fresh_for", plan.replication.timing.fresh_for);
  visit("perturbation", plan.perturbation);
  visit("timers_in_place", plan.timers_in_place);

  visit("rebuilds_per_host", plan.cluster.rebuilds_per_host);
  visit("large_roll", plan.cluster.large_roll);
  visit("restart_wait", plan.cluster.restart_wait);
  visit("restart_without_silent", plan.cluster.restart_without_silent);
  visit("log_first", plan.replication.log_first);
  visit("ack_after", plan.replication.ack_after);
  visit("rounds_in_flight", plan.replication.rounds_in_flight);
  visit("few_writes", plan.replication.few_writes);
  visit("frame_bytes", plan.replication.frame_bytes);
  visit("unconfirmed_bytes", plan.replication.unconfirmed_bytes);
  visit("backlog_bytes", plan.replication.backlog_bytes);
  visit("idle_backlog_bytes", plan.replication.idle_backlog_bytes);
  visit("compact_after_bytes", plan.replication.compact_after_bytes);
  visit("ring_bytes", plan.storage.ring_bytes);
  visit("segment_bytes", plan.storage.segment_bytes);
  visit("small_block_bytes", plan.storage.small_block_bytes);
  visit("unsynced_bytes", plan.storage.unsynced_bytes);
  visit("queued_piece_bytes", plan.storage.queued_piece_bytes);
  visit("sync_every", plan.storage.sync_every);

  visit("keys_per_shard", plan.keys_per_shard);
  visit("command_gap", plan.command_gap);
  visit("latency", plan.latency);
  visit("first_retransmit", plan.first_retransmit);
  visit("thread_lag", plan.thread_lag);
  visit("queue_stall", plan.queue_stall);
  visit("sync_time", plan.sync_time);
  visit("link_window", plan.link_window);

  visit("spells", plan.faults.spells);
  visit("fault_gap", plan.faults.gap);
  visit("longest_fault", plan.faults.longest);
  visit("aims", plan.faults.aims);
  visit("faults", plan.faults.weights);
}

std::vector<std::string> names(Mix /*any*/) {
  return {"general", "restarts", "older_folders", "congestion", "second_deaths"};
}
std::vector<std::string> names(Scenario /*any*/) { return {"open", "faults", "promotions", "sickness"}; }
std::vector<std::string> names(Folders /*any*/) {
  return {"copies", "witnessed_images", "images", "unsealed"};
}
std::vector<std::string> names(replication::AckAfter /*any*/) { return {"disk", "memory"}; }

template <typename T>
std::string written(const T& value) {
  if constexpr (std::is_enum_v<T>) {
    return names(value).at(static_cast<std::size_t>(value));
  } else if constexpr (std::is_same_v<T, Duration>) {
    return value % 1ms == 0us ? fmt::format("{}ms", value / 1ms) : fmt::format("{}us", value / 1us);
  } else if constexpr (std::is_same_v<T, Weights>) {
    std::vector<std::string> parts;
    for (const auto& [name, weight] : value) parts.push_back(fmt::format("{}:{}", name, weight));
    return fmt::format("{}", fmt::join(parts, ","));
  } else {
    return fmt::format("{}", value);
  }
}

template <typename T>
bool read(absl::string_view text, T& value) {
  if constexpr (std::is_enum_v<T>) {
    const std::vector<std::string> known = names(value);
    const auto found = std::ranges::find(known, std::string(text));
    value = static_cast<T>(found - known.begin());
    return found != known.end();
  } else if constexpr (std::is_same_v<T, Duration>) {
    const Duration unit = absl::ConsumeSuffix(&text, "ms") ? 1ms : Duration(absl::ConsumeSuffix(&text, "us"));
    unsigned count = 0;
    const bool valid = unit > 0us && read(text, count);
    value = count * unit;
    return valid;
  } else if constexpr (std::is_same_v<T, Weights>) {
    const Fields weights = absl::StrSplit(text, absl::ByAnyChar(":,"));
    return std::ranges::all_of(weights,
                               [&](const auto& each) { return read(each.second, value[each.first]); });
  } else if constexpr (std::is_same_v<T, bool>) {
    return absl::SimpleAtob(text, &value);
  } else if constexpr (std::is_same_v<T, double>) {
    return absl::SimpleAtod(text, &value);
  } else {
    return absl::SimpleAtoi(text, &value);
  }
}

Plan with_timeouts(const Timeouts& timeouts) {
  Plan plan;
  plan.cluster.timing = {timeouts};
  plan.replication.timing = {timeouts};
  return plan;
}

}  // namespace

std::string to_text(const Plan& plan) {
  Plan usual = with_timeouts(plan.replication.timing.given);
  usual.replication.timing.given = {};
  Fields defaults;
  visit_fields(usual, [&](const char* name, const auto& value) { defaults[name] = written(value); });
  std::vector<std::string> words;
  visit_fields(plan, [&](const char* name, const auto& value) {
    if (written(value) != defaults[name]) words.push_back(fmt::format("{}={}", name, written(value)));
  });
  return fmt::format("{}", fmt::join(words, " "));
}

Plan parse_plan(std::string_view text) {
  Fields fields = absl::StrSplit(std::string(text), absl::ByAnyChar("= \n"), absl::SkipEmpty());
  const auto take = [&](const char* name, auto& value) {
    const auto field = fields.extract(name);
    if (field && !read(field.mapped(), value))
      throw std::invalid_argument(fmt::format("a plan cannot have {}={}", name, field.mapped()));
  };
  Timeouts timeouts;
  visit_timeouts(timeouts, take);
  Plan plan = with_timeouts(timeouts);
  visit_fields(plan, take);
  if (!fields.empty()) throw std::invalid_argument("a plan has no field called " + fields.begin()->first);
  return plan;
}

}  // namespace quorate::sim
