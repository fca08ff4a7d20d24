#include "cluster/admin/status.h"

#include <fmt/format.h>

#include <set>

#include "cluster/admin/weak_spots.h"
#include "cluster/healing/census.h"
#include "cluster/healing/resharding.h"
#include "cluster/state/condition.h"
#include "cluster/state/seating.h"
#include "cluster/state/sidelining.h"

namespace quorate::cluster {
namespace {

constexpr std::array kShardStates = {"ok", "short", "read-only", "electing", "down"};

Json json_of(std::optional<ShardId> shard) { return shard ? Json(shard->value) : Json(); }
Json json_of(std::optional<NodeId> node) { return node ? Json(node->hex()) : Json(); }

// The record goes back to `disk` first, and the logs follow it with their next sync.
bool survives_power_cut(const Map& map, const Record& record) {
  return record.ack_after == AckAfter::kDisk &&
         std::ranges::none_of(record.in_sync, [&](const Member& member) {
           const NodeEntry* entry = map.node(member.node);
           return entry && entry->unmarked;
         });
}

std::string release_of(const NodeEntry& entry) {
  return entry.release.empty() ? releases_of(entry.highest_level) : entry.release;
}

class Report {
 public:
  Report(const LocalMap& map, bool isolated, const RollCall* failed_call)
      : map_(map), isolated_(isolated), failed_call_(failed_call), census_(map_) {}

  Json build() {
    check_reach();
    Json report = {{"cluster", hex_id(map_.cluster.value)},
                   {"self", map_.id.hex()},
                   {"replicas", map_.roll().replicas},
                   {"min_copies", map_.min_copies()},
                   {"epoch", map_.top_epoch().value},
                   {"protocol_level", map_.level()},
                   {"roll", roll()},
                   {"recoveries", recoveries()},
                   {"reshard", resharding()}};
    for (const Record& record : map_.active_records()) report["shards"].push_back(shard(record));
    for (const NodeEntry& entry : map_.nodes()) report["nodes"].push_back(node(entry));
    check_seats("zone", &NodeEntry::zone);
    check_seats("rack", &NodeEntry::rack);
    check_primary_zone();
    check_new_shards();
    report["weak_spots"] = list_weak_spots();
    for (std::string& text : differing_settings(map_)) problem("settings", std::move(text));
    report["slots_served"] = slots_served_;
    report["state"] = down_ ? "down" : degraded_ ? "degraded" : "ok";
    report["problems"] = std::move(problems_);
    return report;
  }

 private:
  void problem(std::string_view kind, std::string text, std::optional<ShardId> shard = {},
               std::optional<NodeId> node = {}, bool critical = false) {
    constexpr std::array kCritical = {"isolated", "roll", "down", "electing", "read-only"};
    critical |= std::ranges::find(kCritical, kind) != kCritical.end();
    problems_.push_back({{"kind", kind},
                         {"severity", critical ? "critical" : "warning"},
                         {"text", std::move(text)},
                         {"shard", json_of(shard)},
                         {"node", json_of(node)}});
  }

  void check_reach() {
    const Roll& roll = map_.roll();
    if (map_.barred()) {
      problem("isolated", std::string(map_.why_barred));
    } else if (isolated_) {
      problem("isolated", "this node hears from no other, so what it reports may be old");
    } else if (failed_call_ && failed_call_->seats_present() < roll.majority()) {
      problem("isolated",
              fmt::format("this node reaches {} of {} voters, and a failover needs {}. It is cut off "
                          "or they are down, so what it reports may be old",
                          failed_call_->seats_present(), roll.seats.size(), roll.majority()));
    } else {
      return;
    }
    down_ = true;
  }

  Json roll() {
    const Roll& roll = map_.roll();
    std::vector<NodeId> seats;
    std::ranges::transform(roll.seats, std::back_inserter(seats), &Seat::node);
    std::size_t live = able_voters(map_);
    if (failed_call_) live = std::min(live, failed_call_->tally().seated());
    can_vote_ = !isolated_ && live >= roll.majority();
    if (live < roll.majority() && map_.clock_is_beyond_proof) {
      problem(
          "roll",
          "by the hosts' clocks, this cluster has been stopped for far longer than it has run since its last "
          "recovery. So the roll is renewed only once every node is back with its own folder. If the clocks "
          "are "
          "fast, set them right. If they are right and a node is lost, see quorate recover");
    }
    if (live < roll.majority()) {
      problem("roll",
              fmt::format("{} of {} voters are seated and live, and a ballot needs {}. After a restart the "
                          "roll renews itself once {} of them are back with their folders, beside most other "
                          "nodes, since fewer might all be older folders. If one of those is older or "
                          "damaged, it waits for every node; if one is lost or emptied, see quorate recover",
                          live, seats.size(), roll.majority(), cold_quorum(seats.size(), roll.margin)));
    }
    return {{"number", roll.number},
            {"seats", cluster::json_of(seats)},
            {"live", live},
            {"majority", roll.majority()},
            {"settled", roll_is_settled()}};
  }

  // A node of an emptied shard ranks above a spare for a seat, until it has heard that it is one itself.
  bool roll_is_settled() const {
    const auto holds_no_stale_claim = [this](const Seat& seat) {
      const NodeEntry* entry = map_.node(seat.node);
      if (!entry || !entry->alive() || !entry->shard) return true;
      return std::ranges::count(map_.active_records(), *entry->shard, &Record::shard) > 0;
    };
    const std::vector<Seat>& seats = map_.roll().seats;
    return wanted_seats(map_) == seats && std::ranges::all_of(seats, holds_no_stale_claim);
  }

  // A shard that has been emptied since counts too, as its slots live on.
  Json recoveries() const {
    Json latest = Json::array();
    for (const Record& record : map_.records()) {
      if (record.revivals.empty()) continue;
      latest.push_back({{"shard", record.shard().value}, {"tenure", record.revivals.back().tenure.value}});
    }
    return latest;
  }

  Json resharding() const {
    if (goal_reached(map_)) return nullptr;
    std::size_t left = 0;
    for (const Transfer& transfer : transfers_to(map_, map_.goal().shares)) left += transfer.slots.size();
    return {{"shards", map_.goal().shares.size()}, {"slots_left", left}};
  }

  void check_new_shards() {
    if (!census_.spares.empty()) return;
    std::set<ShardId> waiting;
    for (const Transfer& transfer : transfers_to(map_, map_.goal().shares)) {
      if (!awaits_spare(map_, census_, transfer) || !waiting.insert(transfer.to).second) continue;
      problem("stalled",
              fmt::format("shard {} gets no slots until a spare has joined it, since they would lose a copy",
                          transfer.to.value),
              transfer.to);
    }
  }

  bool silent(const NodeId& node) const {
    return node != map_.id && (isolated_ || (failed_call_ && !failed_call_->present().contains(node)));
  }

  // Every reply waits for all in-sync copies. Without a majority of the voters, one that is lost is neither
  // declared FAIL nor dropped, so the map alone would say that its shard serves.
  Condition condition(const Record& record) const {
    const Condition mapped = condition_of(map_, record);
    if (can_vote_ || mapped.state == Condition::State::kDown) return mapped;
    for (const Member& member : record.in_sync) {
      if (!map_.gone(member) && !silent(member.node)) continue;
      return {Condition::State::kDown,
              fmt::format("shard {} is down{}: {} {}, and too few voters are left to go on without it",
                          record.shard().value, map_.gone(member) ? "" : " as far as this node can see",
                          map_.name(member.node),
                          map_.gone(member) ? "has failed or restarted" : "does not answer")};
    }
    return mapped;
  }

  Json shard(const Record& record) {
    const Condition condition = this->condition(record);
    const char* state = kShardStates[static_cast<std::size_t>(condition.state)];
    if (!condition.why.empty()) problem(state, condition.why, record.shard());
    degraded_ |= condition.state != Condition::State::kOk;
    down_ |= condition.state > Condition::State::kShort && !record.slots.empty();
    if (condition.led()) slots_served_ += record.slots.size();

    std::vector<NodeId> in_sync;
    std::vector<NodeId> joining;
    Group copies;
    for (const Member& member : record.in_sync) {
      in_sync.push_back(member.node);
      records_.emplace(member.node, &record);
      if (map_.node(member.node) && !map_.gone(member)) copies.push_back(map_.node(member.node));
    }
    for (const NodeEntry* holder : census_.shards.at(record.shard()).holders) {
      if (!record.find(holder->copy)) joining.push_back(holder->id);
    }
    for (const NodeEntry* stalled : census_.shards.at(record.shard()).stalled) joining.push_back(stalled->id);
    if (census_.spread.clash_within(copies) > 0) {
      problem(
          "placement",
          fmt::format("shard {} has copies that share {}", record.shard().value, census_.spread.domains()),
          record.shard());
    }
    Json move;
    if (const auto& out = record.outgoing)
      move = {{"to", out->peer.value}, {"slots", cluster::json_of(out->slots)}, {"dropped", out->dropped}};
    return {{"shard", record.shard().value},
            {"epoch", record.epoch.value},
            {"tenure", record.tenure.value},
            {"state", state},
            {"slots", cluster::json_of(record.slots)},
            {"slot_count", record.slots.size()},
            {"primary", record.primary().node.hex()},
            {"appointed", record.appointed},
            {"in_sync", cluster::json_of(in_sync)},
            {"joining", cluster::json_of(joining)},
            {"logger", record.logger ? Json(record.logger->node.hex()) : Json()},
            {"move", std::move(move)},
            {"ack_after", survives_power_cut(map_, record) ? "disk" : "memory"}};
  }

  Json node(const NodeEntry& entry) {
    const auto found = records_.find(entry.id);
    const Record* record =
        found != records_.end() && found->second->find(entry.copy) ? found->second : nullptr;
    const bool joining = entry.shard && !entry.draining;
    const bool leads = record && record->led_by(entry.copy);
    const char* role = leads            ? "primary"
                       : record         ? "replica"
                       : !entry.alive() ? "failed"
                       : joining        ? "joining"
                                        : "spare";
    const std::optional<ShardId> shard = record ? record->shard() : joining ? entry.shard : std::nullopt;
    const char* running = !entry.alive() || entry.idle_data || !shard ? "idle"
                          : leads                                     ? "leading"
                                                                      : "following";
    const std::array phases = {running, "loading", "waiting", "rebuilding"};

    if (!entry.alive()) {
      const char* advice =
          entry.left_out()
              ? ": a recovery left it out. Forget it, or its shard may wait for it after a reboot"
              : "";
      problem("failed", fmt::format("{} on rack {} is FAIL{}", entry.name(), entry.rack, advice), shard,
              entry.id);
    } else if (entry.disk_failing || !entry.can_vote) {
      problem("disk",
              fmt::format("{} cannot write its {}", entry.name(), entry.disk_failing ? "log" : "vote table"),
              shard, entry.id);
    } else if (const Sidelined* slow = sidelined(map_, entry)) {
      problem("slow",
              fmt::format("{} on host {}, rack {}, is not waited for until it keeps pace again: {}",
                          entry.name(), entry.host, entry.rack, slow->reason),
              shard, entry.id);
    }
    for (const auto& [kind, text, critical] : entry.vitals.problems) {
      if (entry.alive()) problem(kind, entry.name() + ' ' + text, shard, entry.id, critical);
    }
    if (entry.alive() && entry.stalled && joining && !record)
      problem("stalled",
              fmt::format("{} makes no progress in catching up with shard {}", entry.name(), shard->value),
              shard, entry.id);
    return {{"id", entry.id.hex()},
            {"address", entry.address.text()},
            {"host", entry.host},
            {"rack", entry.rack},
            {"zone", entry.zone},
            {"role", role},
            {"shard", json_of(shard)},
            {"phase", phases[static_cast<std::size_t>(entry.activity)]},
            {"failed", !entry.alive()},
            {"seat", map_.roll().seats_run(entry.id, entry.run)},
            {"draining", entry.draining},
            {"leaving", entry.leaving},
            {"release", release_of(entry)},
            {"protocol_level", entry.highest_level},
            {"disk_failing", entry.disk_failing}};
  }

  Json list_weak_spots() const {
    Json spots = Json::array();
    for (const WeakSpot& spot : weak_spots(map_)) {
      spots.push_back({{"kind", spot.kind},
                       {"name", spot.name},
                       {"shards", spot.shards},
                       {"holds_majority", spot.holds_majority}});
    }
    return spots;
  }

  void check_primary_zone() {
    const std::string& wanted = map_.self().vitals.primary_zone;
    const auto is_there = [key = label_key(wanted)](const NodeEntry& node) {
      return label_key(node.zone) == key;
    };
    if (!wanted.empty() && std::ranges::none_of(map_.nodes(), is_there))
      problem("settings", fmt::format("primary-zone is {}, but no node is in that zone", wanted));
  }

  void check_seats(std::string_view kind, Label label) {
    const Roll& roll = map_.roll();
    std::map<std::string_view, std::size_t> seats;
    for (const Seat& seat : roll.seats) {
      if (const NodeEntry* entry = map_.node(seat.node)) ++seats[entry->*label];
    }
    for (const auto& [name, count] : seats) {
      if (roll.replicas == 0 || seats.size() < 2 || roll.seats.size() - count >= roll.majority()) continue;
      problem("placement",
              fmt::format("{} {} holds {} of {} seats, so the cluster would not fail over if it were lost",
                          kind, name, count, roll.seats.size()));
    }
  }

  const LocalMap& map_;
  const bool isolated_;
  const RollCall* failed_call_;
  const Census census_;
  std::map<NodeId, const Record*> records_;
  Json problems_ = Json::array();
  std::size_t slots_served_ = 0;
  bool degraded_ = false;
  bool can_vote_ = true;
  bool down_ = false;
};

}  // namespace

Json describe_node(const LocalMap& map, const replication::Status& status, const std::string& why_not_ready) {
  const NodeEntry& self = map.self();
  return {{"id", self.id.hex()},
          {"address", self.address.text()},
          {"host", self.host},
          {"rack", self.rack},
          {"zone", self.zone},
          {"run", hex_id(self.run.value)},
          {"copy", hex_id(self.copy.value)},
          {"bus", self.address.bus().text()},
          {"incarnation", self.version.incarnation},
          {"version", self.version.change},
          {"first_run", self.first_run},
          {"release", release_of(self)},
          {"protocol_level", self.highest_level},
          {"has_data", status.shard.has_value()},
          {"cluster", map.cluster ? Json(hex_id(map.cluster.value)) : Json()},
          {"ready", why_not_ready.empty()},
          {"why_not_ready", why_not_ready.empty() ? Json() : Json(why_not_ready)}};
}

Json describe_cluster(const LocalMap& map, bool isolated, const RollCall* failed_call) {
  if (map.formed()) return Report(map, isolated, failed_call).build();
  return {
      {"cluster", nullptr},
      {"self", map.id.hex()},
      {"state", "unformed"},
      {"replicas", 0},
      {"min_copies", 0},
      {"epoch", 0},
      {"slots_served", 0},
      {"roll", {{"number", 0}, {"seats", Json::array()}, {"live", 0}, {"majority", 0}, {"settled", false}}},
      {"shards", Json::array()},
      {"nodes", Json::array()},
      {"reshard", nullptr},
      {"problems", Json::array()}};
}

Json describe_events(const EventLog& log, const Json& request) {
  const auto since = request.value<std::int64_t>("since_us", -1);
  const bool echoes = request.value("echoes", true);
  Json events = Json::array();
  for (const Event* kept : log.kept()) {
    const Event& event = *kept;
    if (event.time_us <= since || (!echoes && is_echo(event.kind))) continue;
    Json described = {{"time_us", event.time_us},    {"kind", name_of(event.kind)},
                      {"text", event.text},          {"shard", json_of(event.shard)},
                      {"node", json_of(event.node)}, {"epoch", event.epoch.value}};
    if (event.seats > 0)
      described.update({{"voters", cluster::json_of(event.voters)}, {"seats", event.seats}});
    if (event.kind == EventKind::kNewPrimary) described["planned"] = event.planned;
    events.push_back(std::move(described));
  }
  return events;
}

}  // namespace quorate::cluster
