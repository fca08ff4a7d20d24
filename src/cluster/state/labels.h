// Zone, rack and host labels as people type them. Two mean the same if they have the same words and numbers
// in the same order, whatever their case, punctuation and leading zeros: "rack-1", "Rack 01" and "RACK1" are
// one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

namespace quorate::cluster {

std::string label_key(std::string_view label);
// Racks of the same name in different zones are different racks. A zone with no racks is one rack.
inline std::string rack_in_zone(const std::string& rack, const std::string& zone) {
  return zone.empty() || rack.empty() ? zone + rack : zone + '/' + rack;
}

// Gives labels that mean the same one spelling, the first that it met, so that they compare as plain strings.
class Spellings {
 public:
  const std::string& learn(const std::string& label);
  std::string of(std::string_view label) const;
  std::size_t size() const { return by_key_.size(); }

 private:
  absl::flat_hash_map<std::string, std::string> by_key_;
};

}  // namespace quorate::cluster
