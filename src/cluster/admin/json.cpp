#include "cluster/admin/json.h"

#include <fmt/format.h>

#include <charconv>

namespace quorate::cluster {

std::string text_of(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

std::string hex_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::uint64_t parse_hex_id(const Json& text) {
  const auto digits = text.get<std::string>();
  std::uint64_t id = 0;
  const char* end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, id, 16).ptr != end || id == 0)
    throw Refused("an id must be 16 hex digits");
  return id;
}

Json json_of(const SlotSet& slots) {
  Json ranges = Json::array();
  for (const SlotRange range : slots.ranges()) ranges.push_back({range.first, range.last});
  return ranges;
}

Json json_of(const std::vector<NodeId>& nodes) {
  Json ids = Json::array();
  for (const NodeId& node : nodes) ids.push_back(node.hex());
  return ids;
}

std::uint64_t whole_number(const Json& object, const char* field, std::uint64_t least, std::uint64_t most) {
  const auto found = object.find(field);
  if (found == object.end() || !found->is_number_unsigned() || *found < least || *found > most) {
    throw Refused(fmt::format("\"{}\" must be a whole number from {} to {}", field, least, most));
  }
  return *found;
}

const NodeEntry& named_node(const Map& map, const std::string& name) {
  std::vector<const NodeEntry*> matches;
  for (const NodeEntry& entry : map.nodes()) {
    if (entry.address.text() == name || (name.size() >= 8 && entry.id.hex().starts_with(name)))
      matches.push_back(&entry);
  }
  if (matches.empty()) throw Refused(fmt::format("no node has the id or address '{:.300}'", name));
  if (matches.size() > 1)
    throw Refused(fmt::format("{} nodes match '{}'; give the whole id", matches.size(), name));
  return *matches.front();
}

}  // namespace quorate::cluster
