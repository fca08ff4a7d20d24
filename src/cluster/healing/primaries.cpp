#include "cluster/healing/primaries.h"

#include <set>
#include <string_view>

#include "cluster/state/succession.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kHandOversAtOnce = 16;

// How far two domains may differ, as a part of their shares, beyond the one primary that cannot be split.
constexpr double kRackSlack = 0.05;
constexpr double kHostSlack = 0.35;
// While copies are away or catching up, a hand-over between the others would have to be undone.
constexpr double kUnsettledSlack = 0.4;
constexpr double kRounding = 1e-6;

// A rack or a host.
struct Domain {
  double share = 0;  // Of primaries, if each shard's copies took turns.
  double primaries = 0;

  double excess() const { return primaries - share; }
};

// By how much a hand-over would still leave `from` the fuller, less the slack. It helps if that is positive.
double gain(const Domain& from, const Domain& to, double slack) {
  return from.excess() - to.excess() - 1 - slack * std::max(from.share, to.share) - kRounding;
}

struct HandOver {
  const NodeEntry* from;
  const NodeEntry* to;
  Tenure tenure;
  bool enters_zone;  // That of `primary-zone`.
};

// Any node's setting counts, so that planners agree while a change spreads.
std::set<std::string> primary_zones(const Map& map) {
  std::set<std::string> zones;
  for (const NodeEntry& node : map.nodes()) {
    if (node.alive() && !node.vitals.primary_zone.empty())
      zones.insert(map.zone_named(node.vitals.primary_zone));
  }
  return zones;
}

// The copies in those zones, or else all.
Group fit_to_lead(const Group& holders, const std::set<std::string>& zones) {
  Group near;
  std::ranges::copy_if(holders, std::back_inserter(near),
                       [&](const NodeEntry* node) { return zones.contains(node->zone); });
  return near.empty() ? holders : near;
}

class Balance {
 public:
  void add_shard(const NodeEntry& primary, const Group& holders, bool settled) {
    count(primary, 1);
    settled_ &= settled;
    for (const NodeEntry* node : holders) {
      racks_[node->rack].share += 1.0 / static_cast<double>(holders.size());
      hosts_[node->host].share += 1.0 / static_cast<double>(holders.size());
    }
  }

  void carry_out(const HandOver& step) {
    count(*step.from, -1);
    count(*step.to, 1);
  }

  // A step that upsets a host can wait, since a copy that is catching up may soon offer a better one.
  bool evens_racks(const HandOver& step) {
    const bool suits_hosts =
        hosts_[step.from->host].excess() > kRounding && hosts_[step.to->host].excess() < -kRounding;
    if (!settled_ && !suits_hosts) return false;
    return gain(racks_[step.from->rack], racks_[step.to->rack], settled_ ? kRackSlack : kUnsettledSlack) > 0;
  }

  bool evens_hosts(const HandOver& step) {
    const bool racks_no_worse = step.from->rack == step.to->rack ||
                                gain(racks_[step.from->rack], racks_[step.to->rack], 0) > -2 * kRounding;
    const double slack = kHostSlack + (settled_ ? 0 : kUnsettledSlack);
    return racks_no_worse && gain(hosts_[step.from->host], hosts_[step.to->host], slack) > 0;
  }

  // Hosts count for more than racks, so that evening out the racks leaves no host to be mended afterwards.
  double merit(const HandOver& step) {
    return gain(hosts_[step.from->host], hosts_[step.to->host], 0) +
           gain(racks_[step.from->rack], racks_[step.to->rack], 0) / 4;
  }

 private:
  void count(const NodeEntry& node, int change) {
    racks_[node.rack].primaries += change;
    hosts_[node.host].primaries += change;
  }

  std::map<std::string_view, Domain> racks_;
  std::map<std::string_view, Domain> hosts_;
  bool settled_ = true;
};

}  // namespace

std::vector<Directive> plan_hand_overs(const Map& map, const Census& census) {
  const std::set<std::string> zones = primary_zones(map);
  Balance balance;
  std::vector<HandOver> possible;
  for (const auto& [id, shard] : census.shards) {
    const NodeEntry* primary = shard.led ? map.node(shard.record->primary().node) : nullptr;
    if (!primary) continue;
    const Group fit = fit_to_lead(shard.holders, zones);
    const auto is_fit = [&](const NodeEntry* node) { return std::ranges::count(fit, node) > 0; };
    balance.add_shard(*primary, fit, shard.in_sync >= map.copies());
    for (const NodeEntry* candidate :
         shard.at_rest() && !shard.record->appointed ? live_candidates(map, *shard.record) : Group()) {
      if (is_fit(candidate) && candidate->can_vote && !census.sick_hosts.contains(candidate->host) &&
          !census.unsteady.contains(candidate->id))
        possible.push_back({primary, candidate, shard.record->tenure, !is_fit(primary)});
    }
  }

  std::vector<Directive> batch;
  std::set<std::string_view> busy_hosts;
  for (std::size_t planned = 0; planned < kHandOversAtOnce; ++planned) {
    const auto rank = [&](const HandOver& step) {
      const bool racks = step.enters_zone || balance.evens_racks(step);
      return std::tuple(racks || balance.evens_hosts(step), racks, balance.merit(step));
    };
    const auto found = std::ranges::max_element(possible, {}, rank);
    if (found == possible.end() || !std::get<0>(rank(*found))) break;
    const HandOver best = *found;
    // One that must wait for its host still counts, or a worse one would be made in its place.
    if (!busy_hosts.contains(best.from->host) && !busy_hosts.contains(best.to->host)) {
      batch.push_back({best.to->id, Succeed{best.tenure}});
      busy_hosts.insert({best.from->host, best.to->host});
    }
    balance.carry_out(best);
    std::erase_if(possible, [&](const HandOver& step) { return step.from == best.from; });
  }
  return batch;
}

}  // namespace quorate::cluster
