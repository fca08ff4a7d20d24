// What the admin verbs share: their JSON, and how they fail. For the sources in this folder only.
#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>

#include "cluster/state/map.h"

namespace quorate::cluster {

using Json = nlohmann::json;

// Its words are the request's answer.
struct Refused : std::runtime_error {
  using std::runtime_error::runtime_error;
};

std::string text_of(const Json& json);  // Bytes that are no UTF-8, as labels may hold, are replaced.
std::string hex_id(std::uint64_t id);
std::uint64_t parse_hex_id(const Json& text);
Json json_of(const SlotSet& slots);
Json json_of(const std::vector<NodeId>& nodes);
std::uint64_t whole_number(const Json& object, const char* field, std::uint64_t least, std::uint64_t most);
const NodeEntry& named_node(const Map& map, const std::string& name);  // By id, its start, or address.

}  // namespace quorate::cluster
