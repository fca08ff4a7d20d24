#include "tools/admin/hot_spots.h"

#include <fmt/core.h>

#include <map>

#include "client/fan_out.h"
#include "tools/admin/table.h"

namespace quorate::tools {
namespace {

struct Rates {
  // A row of QUORATE HOTKEYS begins with these two.
  void add(const resp::Reply& row) {
    reads += row.elements.at(0).integer;
    writes += row.elements.at(1).integer;
  }
  std::int64_t total() const { return reads + writes; }

  std::int64_t reads = 0;
  std::int64_t writes = 0;
};

// By what names a spot, such as {"shard": 1, "slot": 5}. Replicas that serve reads add to their primary's
// rates.
using Spots = std::map<Json, Rates>;

Json busiest(const Spots& spots, unsigned count, std::int64_t of_cluster) {
  std::vector<std::pair<Json, Rates>> list(spots.begin(), spots.end());
  std::erase_if(list, [](const auto& spot) { return spot.second.total() == 0; });
  std::ranges::stable_sort(list, std::greater(), [](const auto& spot) { return spot.second.total(); });
  Json rows = Json::array();
  for (auto& [row, rates] : std::span(list).first(std::min<std::size_t>(count, list.size()))) {
    row["reads"] = rates.reads;
    row["writes"] = rates.writes;
    row["share"] =
        static_cast<double>(rates.total()) / static_cast<double>(std::max<std::int64_t>(of_cluster, 1));
    rows.push_back(row);
  }
  return rows;
}

}  // namespace

Json find_hot_spots(const Session& session, unsigned count) {
  std::vector<Json> nodes;
  for (const Json& node : session.status().at("nodes")) {
    if (!node.at("failed") && !node.at("shard").is_null()) nodes.push_back(node);
  }
  std::vector<std::optional<resp::Reply>> replies(nodes.size());
  std::vector<std::string> troubles(nodes.size());
  client::fan_out(nodes.size(), [&](std::size_t index) {
    try {
      client::Client client(client::parse_address(nodes[index].at("address")), session.access(), 2s);
      replies[index] = client.demand({"QUORATE", "HOTKEYS", std::to_string(count)});
    } catch (const client::ConnectionError& error) {
      troubles[index] = error.what();
    }
  });
  if (!nodes.empty() && std::ranges::count(troubles, "") == 0)
    throw std::runtime_error("no node answered. " + troubles.front());

  Spots shards, slots, keys;
  Rates cluster;
  Json unreachable = Json::array();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!replies[index]) {
      unreachable.push_back(nodes[index].at("address"));
      continue;
    }
    const Json& shard = nodes[index].at("shard");
    const std::vector<resp::Reply>& parts = replies[index]->elements;
    cluster.add(parts.at(1));
    shards[{{"shard", shard}}].add(parts.at(1));
    for (const resp::Reply& row : parts.at(3).elements)
      slots[{{"shard", shard}, {"slot", row.elements.at(2).integer}}].add(row);
    for (const resp::Reply& row : parts.at(5).elements) {
      const resp::Reply& key = row.elements.at(3);
      keys[{{"shard", shard},
            {"slot", row.elements.at(2).integer},
            {"key", key.is_null() ? Json() : Json(key.text)}}]
          .add(row);
    }
  }
  return {{"shards", busiest(shards, count, cluster.total())},
          {"slots", busiest(slots, count, cluster.total())},
          {"keys", busiest(keys, count, cluster.total())},
          {"unreachable", unreachable}};
}

std::string hot_spots_text(const Json& spots) {
  std::string text = spots.at("shards").empty() ? "No key has had a request in the last 5 seconds.\n" : "";
  Row header = {"SHARE", "READS/S", "WRITES/S"};
  for (const auto& [list, title] : {std::pair{"shards", "SHARD"}, {"slots", "SLOT"}, {"keys", "KEY"}}) {
    header.emplace_back(title);
    std::vector<Row> rows = {header};
    for (const Json& spot : spots.at(list)) {
      Row& row = rows.emplace_back(Row{fmt::format("{:.1f}%", 100 * spot.at("share").get<double>())});
      for (const char* field : {"reads", "writes", "shard", "slot", "key"}) {
        if (spot.contains(field))
          row.push_back(spot[field].is_null() ? "(keys that you may not read)" : shown(spot[field]));
      }
    }
    if (rows.size() > 1) text += (text.empty() ? "" : "\n") + table(rows);
  }
  for (const Json& address : spots.at("unreachable"))
    text += fmt::format("Left out: {} did not answer.\n", shown(address));
  return text;
}

}  // namespace quorate::tools
