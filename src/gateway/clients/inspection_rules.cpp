// Commands that describe or set up one node, carried out for the whole cluster.
#include <fmt/core.h>

#include "gateway/clients/call.h"

namespace quorate::gateway {
namespace {

using PartReplies = std::span<const std::string>;
using Rank = std::function<std::pair<std::int64_t, std::int64_t>(const resp::Reply&)>;

// The number under a name in a map, in either protocol.
std::int64_t field_of(const resp::Reply& map, std::string_view name) {
  for (std::size_t i = 0; i + 1 < map.elements.size(); i += 2) {
    if (commands::is_word(name, map.elements[i].text)) return map.elements[i + 1].integer;
  }
  return 0;
}

// Writes the `limit` elements of lowest rank among those of all the parts, which the nodes have checked.
Combine merged(std::size_t limit, Rank rank) {
  return [limit, rank = std::move(rank)](PartReplies parts, resp::Writer& reply) {
    if (write_first_error(parts, false, reply)) return;
    if (!parts.front().starts_with('*')) return reply.raw(parts.front());
    std::vector<std::pair<Rank::result_type, std::string_view>> all;
    for (const std::string& part : parts) {
      for (const std::string_view element : elements_of(part)) {
        resp::Reply read;
        std::string_view bytes = element;
        resp::read_reply(bytes, read);
        all.emplace_back(rank(read), element);
      }
    }
    std::ranges::sort(all);
    all.resize(std::min(all.size(), limit));
    reply.array(all.size());
    for (const auto& ranked : all) reply.raw(ranked.second);
  };
}

std::size_t count_at(const Call& call, std::size_t index, std::size_t otherwise) {
  return index < call.size() ? commands::parse_integer(call[index]).value_or(0) : otherwise;
}

void slot_stats(Call& call) {
  const bool by_metric = call.is(2, "orderby");
  std::size_t limit = by_metric ? 16 : kSlotCount;
  std::int64_t sign = by_metric ? -1 : 0;
  for (std::size_t i = 4; by_metric && i < call.size(); ++i) {
    if (call.is(i, "asc") || call.is(i, "desc")) sign = call.is(i, "asc") ? 1 : -1;
    if (call.is(i, "limit")) limit = count_at(call, i + 1, 0);
  }
  send_to_shards(call, merged(limit, [sign, metric = std::string(call[3])](const resp::Reply& slot) {
                   return std::pair(sign * field_of(slot.elements.at(1), metric),
                                    slot.elements.at(0).integer);
                 }));
}

void acl_log(Call& call) {
  send_to_shards(call, merged(count_at(call, 2, 10), [](const resp::Reply& entry) {
                   return std::pair(-field_of(entry, "timestamp-last-updated"), std::int64_t{0});
                 }));
}

void lastsave(Call& call) {
  send_to_shards(call, [](PartReplies parts, resp::Writer& reply) {
    if (!write_first_error(parts, false, reply)) reply.raw(std::ranges::min(parts, {}, integer_of));
  });
}

// To its clients a gateway is a cluster of one node.
void no_links(Call& call) { call.reply.array(0); }

void slowlog_get(Call& call) {
  send_to_shards(call, merged(count_at(call, 2, 10), [](const resp::Reply& entry) {
                   return std::pair(-entry.elements.at(1).integer, -entry.elements.at(0).integer);
                 }));
}

// The reply is a map of the rates in all, the busiest slots and the busiest keys. Each row starts with two
// rates.
void hotkeys(Call& call) {
  const Combine busiest = merged(count_at(call, 2, 10), [](const resp::Reply& row) {
    return std::pair(-row.elements.at(0).integer - row.elements.at(1).integer, std::int64_t{0});
  });
  send_to_shards(call, [busiest](PartReplies parts, Joiner& reply) {
    if (write_first_error(parts, false, reply)) return;
    std::array<std::int64_t, 2> rates{};
    std::vector<std::string> slots, keys;
    for (const std::string& part : parts) {
      const std::vector<std::string_view> fields = elements_of(part);
      for (std::size_t i = 0; i < rates.size(); ++i) rates[i] += integer_of(elements_of(fields.at(1)).at(i));
      slots.emplace_back(fields.at(3));
      keys.emplace_back(fields.at(5));
    }
    reply.map(3);
    reply.bulk("node");
    reply.array(rates.size());
    for (const std::int64_t rate : rates) reply.integer(rate);
    reply.bulk("slots");
    busiest(slots, reply);
    reply.bulk("keys");
    busiest(keys, reply);
  });
}

// For what is safe to repeat, and must also hold after a failover.
void send_to_nodes(Call& call) {
  const ShardMap& map = call.parts.map;
  if (!call.await_map(map.home() != kNoShard)) return;
  if (map.home() == kNoShard) return call.fail("TRYAGAIN The gateway has no map of the cluster yet");
  std::vector<Command*> requests;
  for (const Address& node : map.nodes()) {
    Command& request = *requests.emplace_back(&call.request());
    request.carrier = Command::Carrier::kPrivate;
    request.pinned_shard = map.home();
    request.pinned_node = std::make_unique<Address>(node);
  }
  call.send_all(requests, [](PartReplies parts, resp::Writer& reply) {
    if (!write_first_error(parts, true, reply)) reply.raw(parts.front());
  });
}

// A node that is away would miss the change, and keep a user who should be gone.
void point_to_tool(Call& call) {
  call.fail(fmt::format("ERR '{}' changes one node. To change them all, give this address to quorate user",
                        call.command.name));
}

void point_to_monitor(Call& call) {
  call.fail("ERR MONITOR shows one node. To watch them all, give this address to quorate monitor");
}

constexpr Rule kInspectionRules[] = {
    {"monitor", point_to_monitor},
    {"cluster|slot-stats", slot_stats, Rule::kAfterOthers},
    {"quorate|hotkeys", hotkeys, Rule::kAfterOthers},
    {"acl|log", acl_log, Rule::kAfterOthers},
    {"slowlog|get", slowlog_get, Rule::kAfterOthers},
    {"lastsave", lastsave},
    {"cluster|links", no_links},
    {"config|set", send_to_nodes, Rule::kBarrier},
    {"config|resetstat", send_to_nodes, Rule::kBarrier},
    {"slowlog|reset", send_to_nodes, Rule::kBarrier},
    {"acl|load", send_to_nodes, Rule::kBarrier},
    {"acl|users", forward},
    {"acl|list", forward},
    {"acl|getuser", forward},
    {"acl|dryrun", forward},
    {"acl|setuser", point_to_tool},
    {"acl|deluser", point_to_tool},
};

}  // namespace

Rules inspection_rules() { return kInspectionRules; }

}  // namespace quorate::gateway
