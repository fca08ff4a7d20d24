// One cluster of a pair, as quorate standby and quorate promote see it.
#pragma once

#include <functional>
#include <map>

#include "client/slot_map.h"
#include "keyspace/pairing_steps.h"

namespace quorate::standby {

// What the primaries have answered.
struct Survey {
  bool all(const std::function<bool(const Pairing&)>& test) const {
    return pairings.where(test, slots) == slots;
  }
  bool any(const std::function<bool(const Pairing&)>& test) const {
    return !pairings.where(test, slots).empty();
  }
  template <typename Value>
  Value highest(Value Pairing::*field) const {
    Value top{};
    for (const auto& row : pairings.of(SlotSet::all())) top = std::max(top, row.value.*field);
    return top;
  }
  bool lags_under(Duration limit) const { return lag_ms && std::chrono::milliseconds(*lag_ms) < limit; }
  void add(const Report& report);

  SlotSet slots;  // Those that it speaks for.
  Side side;
  Pairings pairings;
  Cursors cursors;
  SlotTable<feed::Place> ends;
  SlotTable<std::optional<std::vector<std::string>>> functions;
  SlotSet drained, unchecked, half_done, oversized;
  feed::Lineage lineage;
  std::uint64_t token = 0, keys = 0;
  std::uint64_t copied_keys = 0;  // Those of them that a standby's shards have.
  std::uint64_t micros = 0;
  std::optional<std::uint64_t> lag_ms = 0;
  std::vector<Address> own_nodes, peer_nodes;
  std::string trouble;  // Of a shard that lags.
};

std::uint64_t highest_known(const Survey& survey);  // Of tokens and promises.
Generation planned_generation(const Survey& target, const Survey& other);
// The standby's slots that do not follow the source, and will not begin to by themselves.
SlotSet diverged(const Survey& standby, const Survey& source);

// It keeps its connections, so that a step takes one round trip. Its methods throw client::Error.
class Region {
 public:
  static constexpr Duration kPatience = 15s;

  // Asks all of these at once, and needs an answer from one.
  Region(const std::vector<Address>& seeds, client::Access access);

  // Each goes on until a primary has answered for every slot that has not been left out.
  Survey survey(Duration patience = kPatience) { return ask({"QUORATE", "STANDBY", "REPORT"}, patience); }
  Survey take(const Step& step, Duration patience = kPatience) {
    return ask({"QUORATE", "STANDBY", "STEP", encoded(step)}, patience, step.spared);
  }

  // While this is set, slots whose primary gives no answer in time are left out for good, unless all would
  // be.
  void set_lenient(bool lenient) { lenient_ = lenient; }
  // Why it has left slots out, if it has.
  const std::optional<client::Error>& omission() const { return omission_; }
  // Throws std::runtime_error if it has. `fate` says what the other slots do now.
  void require_all_slots(std::string_view fate) const;

  const Address& address() const { return address_; }
  const std::vector<Address>& nodes() const { return nodes_; }  // Sorted.
  const client::Access& access() const { return access_; }

 private:
  Survey ask(const client::Command& command, Duration patience, const SlotSet& spared = {});
  client::SlotMap fetch_map(const Address& node) const;

  const client::Access access_;
  Address address_;
  std::vector<Address> nodes_;
  client::SlotMap map_;
  std::map<Address, std::optional<client::Client>> primaries_;
  std::size_t maps_fetched_ = 0;
  bool lenient_ = false;
  SlotSet asked_ = SlotSet::all();
  std::optional<client::Error> omission_;
};

}  // namespace quorate::standby
