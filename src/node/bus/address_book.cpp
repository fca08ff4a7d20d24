#include "node/bus/address_book.h"

#include <utility>

namespace quorate::node {
namespace {

constexpr Duration kCachesLagFor = 2min;

}  // namespace

void AddressBook::follow(const cluster::Map& map, Instant now) {
  if (const auto steps = map.steps_since(std::exchange(revision_, map.revision()))) {
    for (const cluster::Map::Step& step : *steps) {
      if (step.entry != nullptr) note(*step.entry, now);
    }
  } else {
    for (const cluster::NodeEntry& entry : map.nodes()) note(entry, now);
  }
  if (!doubts_.empty() && now >= renew_at_) renew_one(now);
}

void AddressBook::note(const cluster::NodeEntry& entry, Instant now) {
  if (!entry.address.bus_has_name()) return;
  const RunId before = std::exchange(runs_[entry.id], entry.run);
  if (before == entry.run) return;
  sightings_.erase(before.value);
  sightings_[entry.run.value];
  if (!before) return resolver_.learn(entry.address.bus());
  resolver_.renew(entry.address.bus());
  std::erase_if(doubts_, [&](const Doubt& doubt) { return doubt.run == before; });
  doubts_.push_back({entry.run, entry.address.bus(), now + kCachesLagFor});
}

void AddressBook::renew_one(Instant now) {
  renew_at_ = now + net::Resolver::kRenewalsApart;
  const Doubt doubt = std::move(doubts_.front());
  doubts_.pop_front();
  const std::optional<os::Endpoint> answer = resolver_.find(doubt.name, now);
  const bool confirmed = sightings_[doubt.run.value] && !elsewhere(doubt.run, answer);
  if (!confirmed && now < doubt.until) doubts_.push_back(doubt);
}

void AddressBook::heard(RunId run, const os::Endpoint& from, Instant now) {
  if (const auto found = sightings_.find(run.value); found != sightings_.end()) found->second = {from, now};
}

const AddressBook::Sighting* AddressBook::elsewhere(RunId run,
                                                    const std::optional<os::Endpoint>& answer) const {
  const auto found = sightings_.find(run.value);
  if (found == sightings_.end() || !found->second) return nullptr;
  return answer && answer->address() == found->second->from.address() ? nullptr : &*found->second;
}

}  // namespace quorate::node
