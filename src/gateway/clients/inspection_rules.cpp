// Commands that describe one node, answered for the whole cluster from all of its primaries.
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

void point_to_tool(Call& call) {
  const bool sets = call.command.name == "config|set";
  call.fail(fmt::format("ERR '{}' changes one node. To change them all, give this address to quorate {}",
                        call.command.name, sets ? "set" : "reload"));
}

constexpr Rule kRules[] = {
    {"cluster|slot-stats", slot_stats, Rule::kAfterOthers},
    {"acl|log", acl_log, Rule::kAfterOthers},
    {"lastsave", lastsave},
    {"cluster|links", no_links},
    {"config|set", point_to_tool},
    {"acl|load", point_to_tool},
};

}  // namespace

Rules inspection_rules() { return kRules; }

}  // namespace quorate::gateway
