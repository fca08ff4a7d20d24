#include "tools/admin/status_text.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "base/protocol.h"
#include "tools/admin/table.h"

namespace quorate::tools {
namespace {

constexpr std::size_t kScreenful = 30;
constexpr std::size_t kProblemsOfAKind = 8;

class Nodes {
 public:
  explicit Nodes(const Json& status) {
    for (const Json& node : status.at("nodes")) by_id_[node.at("id")] = &node;
  }

  std::string name(const Json& id) const {
    const auto found = id.is_string() ? by_id_.find(id) : by_id_.end();
    if (found == by_id_.end()) return shown(id).substr(0, 8);
    const Json& node = *found->second;
    return fmt::format("{} ({}{})", shown(node.at("address")), shown(node.at("rack")),
                       node.at("failed") ? ", failed" : "");
  }

 private:
  std::map<std::string, const Json*> by_id_;
};

Row shard_row(const Json& shard, const Nodes& nodes) {
  std::string rest;
  const auto add = [&](const std::string& item) { rest += (rest.empty() ? "" : ", ") + item; };
  const auto is = [&](const char* list, const Json& id) {
    return std::count(shard.at(list).begin(), shard.at(list).end(), id) > 0;
  };
  for (const Json& id : shard.at("in_sync")) {
    if (id != shard.at("primary") && !is("joining", id)) add(nodes.name(id));
  }
  if (rest.empty()) rest = "none";
  for (const Json& id : shard.at("joining")) {
    const bool logs = id == shard.value("logger", Json());
    add((is("in_sync", id) ? "restarted: "
         : logs            ? "logging and catching up: "
                           : "catching up: ") +
        nodes.name(id));
  }
  if (const Json& move = shard.at("move"); !move.is_null()) {
    add(fmt::format("moving {} to shard {}", shown_slots(move.at("slots")), shown(move.at("to"))));
  }
  return {shown(shard.at("shard")), shown(shard.at("state")),        shown_slots(shard.at("slots")),
          shown(shard.at("epoch")), nodes.name(shard.at("primary")), rest};
}

std::string shards_text(const Json& status, bool all) {
  const Nodes nodes(status);
  const Json& shards = status.at("shards");
  std::vector<Row> rows{{"SHARD", "STATE", "SLOTS", "EPOCH", "PRIMARY", "IN-SYNC REPLICAS"}};
  for (const Json& shard : shards) {
    const bool notable = shard.at("state") != "ok" || !shard.at("move").is_null();
    if (all || notable || shards.size() <= kScreenful) rows.push_back(shard_row(shard, nodes));
  }
  const std::size_t hidden = shards.size() + 1 - rows.size();
  return (rows.size() > 1 ? table(rows) : "") +
         (hidden > 0 ? fmt::format("{} shards have every copy in sync; --all lists them.\n", hidden) : "");
}

std::string racks_text(const Json& status) {
  struct Rack {
    std::set<std::string> hosts;
    std::map<std::string, unsigned> counts;
  };
  std::map<std::string, Rack> racks;
  for (const Json& node : status.at("nodes")) {
    Rack& rack = racks[shown(node.at("rack"))];
    rack.hosts.insert(shown(node.at("host")));
    ++rack.counts["nodes"];
    ++rack.counts[node.at("failed") ? "failed" : shown(node.at("role"))];
    for (const char* flag : {"seat", "draining"}) rack.counts[flag] += node.at(flag) ? 1 : 0;
  }
  std::vector<Row> rows{{"RACK", "HOSTS", "NODES", "PRIMARIES", "REPLICAS", "JOINING", "SPARES", "DRAINING",
                         "FAILED", "SEATS"}};
  for (auto& [name, rack] : racks) {
    Row& row = rows.emplace_back(Row{name, std::to_string(rack.hosts.size())});
    for (const char* count :
         {"nodes", "primary", "replica", "joining", "spare", "draining", "failed", "seat"}) {
      row.push_back(std::to_string(rack.counts[count]));
    }
  }
  return table(rows);
}

// A node of 0.3.1 gives only the levels.
std::string release_of(const Json& node) {
  return node.value("release", releases_of(node.at("protocol_level")));
}

std::string releases_text(const Json& status) {
  std::map<std::string, std::size_t> counts;
  for (const Json& node : status.at("nodes")) ++counts[release_of(node)];
  std::string text = fmt::format("Protocol level {} is in force.", shown(status.at("protocol_level")));
  for (const auto& [release, count] : counts)
    text += fmt::format(" {} {} {}.", count, count == 1 ? "node runs" : "nodes run", release);
  return text + '\n';
}

std::string nodes_text(const Json& status) {
  std::vector<Row> rows{{"NODE", "ADDRESS", "RACK", "HOST", "ROLE", "SHARD", "PHASE", "RELEASE", "NOTES"}};
  for (const Json& node : status.at("nodes")) {
    Row& row = rows.emplace_back();
    for (const char* field : {"id", "address", "rack", "host", "role", "shard", "phase"})
      row.push_back(shown(node.at(field)));
    row.push_back(release_of(node));
    std::string& notes = row.emplace_back();
    for (const std::string flag : {"seat", "failed", "draining", "leaving", "disk_failing"}) {
      if (node.at(flag)) notes += flag + ' ';
    }
  }
  return table(rows);
}

std::string weak_spots_text(const Json& spots, bool all) {
  if (spots.empty()) return "The loss of any one zone, rack or host would stop no writes.\n";
  std::string text;
  const std::size_t count = all ? spots.size() : std::min(spots.size(), kProblemsOfAKind);
  for (const Json& spot : std::span(&spots.front(), count)) {
    text += fmt::format(
        "The loss of {} {} would stop writes: {}.\n", shown(spot.at("kind")), shown(spot.at("name")),
        spot.at("holds_majority") ? "too few voters would be left for a failover"
        : spot.at("shards") == 1  ? "1 shard would be short of copies"
                                  : shown(spot.at("shards")) + " shards would be short of copies");
  }
  return count == spots.size()
             ? text
             : text + fmt::format("So would the loss of {} more; --all lists them.\n", spots.size() - count);
}

std::string problems_text(const Json& problems, bool all) {
  std::string text;
  std::map<std::string, std::size_t> counts;
  for (const Json& problem : problems) {
    if (++counts[shown(problem.at("kind"))] <= kProblemsOfAKind || all)
      text += "  " + shown(problem.at("text")) + '\n';
  }
  for (const auto& [kind, count] : counts) {
    if (!all && count > kProblemsOfAKind)
      text += fmt::format("  and {} more of the kind '{}'\n", count - kProblemsOfAKind, kind);
  }
  return text.empty() ? "Nothing is wrong.\n" : "What is wrong:\n" + text;
}

}  // namespace

bool is_critical(const Json& status) {
  return std::ranges::any_of(status.at("problems"),
                             [](const Json& problem) { return problem.at("severity") == "critical"; });
}

std::string status_text(const Json& status, bool all) {
  if (status.at("state") == "unformed") {
    return "This node is in no cluster yet. Form one with quorate create, or start it with --join.\n";
  }
  std::string text = shards_text(status, all) + '\n';
  if (all) text += nodes_text(status) + '\n';
  text += racks_text(status) + '\n';

  const Json& roll = status.at("roll");
  text += fmt::format(
      "Cluster {} is {}: {} of 16384 slots served by {} shards on {} nodes, epoch {}.\n",
      shown(status.at("cluster")),
      status.at("state") != "down" && is_critical(status) ? "in trouble" : shown(status.at("state")),
      shown(status.at("slots_served")), status.at("shards").size(), status.at("nodes").size(),
      shown(status.at("epoch")));
  text += fmt::format("Roll {} has {} of {} voters live, and needs {}.\n", shown(roll.at("number")),
                      shown(roll.at("live")), roll.at("seats").size(), shown(roll.at("majority")));
  text += releases_text(status);
  if (const int gateways = status.value("gateways", 0); gateways > 0)
    text += fmt::format("{} connected.\n",
                        gateways == 1 ? "1 gateway is" : fmt::format("{} gateways are", gateways));
  if (const Json& reshard = status.at("reshard"); !reshard.is_null()) {
    text += fmt::format("Resharding to {} shards, with {} slots left to move.\n", shown(reshard.at("shards")),
                        shown(reshard.at("slots_left")));
  }
  if (status.contains("weak_spots") && status.at("state") != "down")
    text += weak_spots_text(status.at("weak_spots"), all);
  return text + problems_text(status.at("problems"), all);
}

}  // namespace quorate::tools
