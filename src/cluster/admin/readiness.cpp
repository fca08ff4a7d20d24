#include "cluster/admin/readiness.h"

#include <fmt/format.h>

#include <utility>

#include "base/testing.h"
#include "cluster/state/seating.h"

namespace quorate::cluster {
namespace {

// A sample stands for a larger roll, or the start of a whole cluster would cost nodes times seats in packets.
constexpr std::size_t kVotersAsked = 7;
constexpr Duration kTimeToBeReached = 10s;  // A peer that has merely died is FAIL well before then.

}  // namespace

std::string_view Readiness::own_obstacle() const {
  using Phase = replication::Status::Phase;
  if (!map_.formed() || !store_.knows_cluster()) return "in no cluster";
  const Phase phase = assignment_.status()->phase;
  const Record* record = map_.home_record();
  const bool in_sync =
      record && record->find(map_.self().copy) && (phase == Phase::kLeading || phase == Phase::kFollowing);
  return in_sync || (!map_.home && phase != Phase::kLoading) ? "" : "not in sync";
}

// A spare may be given any shard, and an emptied folder does not say which one it had.
bool Readiness::concerns(const Record& record) const { return !map_.home || held_.contains(record.shard()); }

std::string Readiness::shortage() const {
  for (const Record& record : map_.active_records()) {
    if (!concerns(record) || map_.live_copies(record) >= map_.copies() || QUORATE_BROKEN("U1_all_copies"))
      continue;
    return fmt::format("shard {} has {} of {} copies in sync", record.shard().value, map_.live_copies(record),
                       map_.copies());
  }
  // A seat stays with a node that is gone if no other can take it.
  const Roll& roll = map_.roll();
  const std::size_t able = able_voters(map_);
  const std::vector<Seat> wanted = wanted_seats(map_);
  if (able < roll.seats.size() && (able < roll.majority() || wanted != roll.seats))
    return fmt::format("{} of {} voters are seated and live", able, roll.seats.size());
  // While this node's rack was away, the others took its seats. It can get one back only after its first
  // save.
  if (!map_.self().can_vote && !store_.failing()) return "cannot vote yet";
  if (spreads_further(map_, wanted) && !QUORATE_BROKEN("U1_spread"))
    return "the voters have yet to be spread over the hosts, racks and zones again";
  return {};
}

// These would declare this node FAIL, or replicate with it. A copy that has just died does not answer either.
std::vector<NodeId> Readiness::peers() const {
  std::vector<NodeId> nodes;
  const std::vector<Seat>& seats = map_.roll().seats;
  for (std::size_t step = 0; step < seats.size() && nodes.size() < kVotersAsked; ++step) {
    const NodeEntry* voter = map_.node(seats[(map_.run.value % seats.size() + step) % seats.size()].node);
    if (voter && voter->alive()) nodes.push_back(voter->id);
  }
  for (const Record& record : map_.active_records()) {
    if (!concerns(record)) continue;
    for (const Member& member : record.in_sync) {
      if (!map_.gone(member)) nodes.push_back(member.node);
    }
  }
  return nodes;
}

// A voter that has not heard from this run would probe it by a name that may lag, and call it FAIL.
void Readiness::greet_voters() {
  if (!map_.formed() || !map_.self().address.bus_has_name()) return;
  if (greetings_.unfired())
    greetings_.start(timers_.now(), timing_.seed_repeat_first, timing_.seek_seeds_for);
  if (!greetings_.fire(timers_)) return;
  std::vector<NodeId> voters;
  for (const Seat& seat : map_.roll().seats) {
    if (seat.node != map_.id) voters.push_back(seat.node);
  }
  outbox_.send(voters, News{.nodes = {map_.self()}});
}

void Readiness::turn() {
  if (arrived_) return;
  greet_voters();
  if (const std::optional<ShardId> shard = assignment_.wanted_shard()) held_.insert(*shard);
  const Instant unreached_at = std::exchange(unreached_at_, kNever);
  if (!own_obstacle().empty()) return;
  if (revision_.advance(map_, timers_, timing_.survey_pace(map_.nodes().size()))) {
    reviewed_ = map_.revision();
    whole_ = shortage().empty();
    if (whole_) peers_.call(peers());
  }
  if (!whole_) return;
  peers_.turn();
  arrived_ = reviewed_ == map_.revision() && (peers_.awaited().empty() || QUORATE_BROKEN("U1_reached"));
  if (!arrived_)
    unreached_at_ = std::min(unreached_at, timers_.now() + kTimeToBeReached + 2 * timing_.given.node_timeout);
}

std::optional<Vitals::Problem> Readiness::problem() const {
  if (!timers_.reached(unreached_at_) || peers_.awaited().empty()) return std::nullopt;
  const std::string text = fmt::format(
      "is not reached by its peers, so a failover to it may fail. Check the path and any name for {}",
      map_.self().address.bus().text());
  return Vitals::Problem{"unreached", text.substr(0, Vitals::kMaxText)};
}

std::string Readiness::obstacle() const {
  if (const std::string_view own = own_obstacle(); !own.empty() || arrived_) return std::string(own);
  if (std::string lack = shortage(); !lack.empty()) return lack;
  for (const NodeId& peer : peers()) {
    if (!peers_.vouched_for(peer))
      return fmt::format("{} has not reached this node at {}", map_.name(peer), map_.self().address.text());
  }
  return {};
}

}  // namespace quorate::cluster
