#include "node/standby/pair_keeper.h"

#include <algorithm>

#include "cluster/state/record.h"
#include "commands/parts.h"
#include "os/clock.h"
#include "os/cluster_time.h"
#include "os/log.h"

namespace quorate::standby {
namespace {

constexpr Duration kLookEvery = 250ms;
constexpr Duration kLookWhileStoppedEvery = 20ms;
constexpr Duration kFollowAgainAfter = 10s;
constexpr Duration kLagWorthAnAlarm = 5s;
constexpr std::string_view kContactName = "peer";
constexpr std::string_view kRoleName = "role";
// A standby passes maxmemory by this part of it, so that it can follow a source that is just as full.
constexpr std::uint64_t kMemoryLeewayDivisor = 8;

std::string_view name_of(Pairing::Role role) {
  return role == Pairing::Role::kSource ? "source" : role == Pairing::Role::kStandby ? "standby" : "stopped";
}

bool is_stopped(const Pairing& slot) { return slot.role == Pairing::Role::kStopped; }

// Ids are random, so these are spread over the cluster, and one node's coming or going changes one at most.
std::vector<Address> contacts_in(const cluster::Routing& routing) {
  constexpr std::size_t kMostContacts = 24;
  std::vector<const cluster::Routing::Node*> nodes;
  for (const cluster::Routing::Node& node : routing.nodes) nodes.push_back(&node);
  std::ranges::sort(nodes, {}, [](const auto* node) { return std::pair(node->failed, node->id); });
  nodes.resize(std::min(nodes.size(), kMostContacts));
  std::vector<Address> addresses;
  for (const cluster::Routing::Node* const node : nodes) addresses.push_back(node->address);
  return addresses;
}

}  // namespace

bool PairKeeper::may_write(Instant now) const {
  return parts_.service.gate({.write = true, .during_restore = true, .in_any_role = true}, now) ==
         replication::Gate::kOpen;
}

bool PairKeeper::has_room() const {
  const std::uint64_t limit = parts_.settings.maxmemory;
  return parts_.replica.shortage() == replication::Shortage::kNone &&
         (limit == 0 || keyspace::Keyspace::used_bytes() <= limit + limit / kMemoryLeewayDivisor);
}

const node::SharedValue* PairKeeper::shared(std::string_view name) const {
  return parts_.shared.values().find(node::SharedValue::Kind::kContact, name);
}

Instant PairKeeper::tick(Instant now) {
  follow_view();
  restore_role(now);
  if (!peer_) return kNever;
  follow_contact();
  if (!dialling_.contact.valid()) return now + kLookEvery;

  if (!lookout_) lookout_.emplace(dialling_);
  const bool waits = standing_by_.empty() && parts_.data.is_passive();
  const auto answer = lookout_->tick(slots_, peer_, waits ? kLookWhileStoppedEvery : kLookEvery, now);
  if (answer && may_write(now)) learn(*answer);
  if (answer) renew_contact(answer->own_nodes);
  if (follower_ && follower_->has_failed()) {
    follower_.reset();
    follow_at_ = now + kFollowAgainAfter;
  }
  if (standing_by_.empty() || now < follow_at_) return lookout_->due();
  if (!follower_)
    follower_.emplace(dialling_, parts_.executor, parts_.replica,
                      Mirror(parts_.data, side(), standing_by_, {}));
  if (!has_room()) dialling_.trouble = "this shard is short of memory or disk space";
  return std::min(lookout_->due(), follower_->tick(has_room() && may_write(now), now));
}

void PairKeeper::settle(Instant now) {
  follow_view();
  restore_role(now);
  if (follower_) follower_->send_receipts(now);
}

void PairKeeper::follow_view() {
  const replication::View* const view = parts_.replica.leading() ? parts_.replica.view() : nullptr;
  if (view == nullptr) {
    tenure_ = {}, peer_ = {}, unpaired_ = {};
    follower_.reset();
    return lookout_.reset();
  }
  if (std::exchange(shard_, view->shard) != view->shard) receipts_ = {};
  receipts_.follow(view->slots, parts_.replica.committed());
  if (tenure_ == view->tenure && slots_ == view->slots && pairings_ == parts_.data.pairings()) return;

  slots_ = view->slots;
  pairings_ = parts_.data.pairings();
  unchanged_since_ = parts_.replica.end().offset;
  standing_by_ = pairings_.where(std::mem_fn(&Pairing::is_standby), slots_);
  Side peer;
  for (const auto& row : pairings_.of(slots_))
    peer = std::max(peer, row.value.peer_retired ? Side() : row.value.peer);
  if (tenure_ != view->tenure || peer_ != peer) {
    tenure_ = view->tenure, peer_ = peer;
    led_since_ = os::now();
    receipts_.forget();
    follower_.reset();
  }
  const SlotSet halted = pairings_.where(std::mem_fn(&Pairing::halted), slots_);
  if (std::exchange(halted_, halted) != halted) {
    follower_.reset();
    if (!halted.empty())
      os::log_info("Slots {:.100} have halted and keep their data, since the source was recovered",
                   halted.text());
  }
  if (follower_ && follower_->mirror().slots() != standing_by_) follower_.reset();
  unpaired_ = pairings_.where([](const Pairing& slot) { return !slot.peer; }, slots_);
  share_role();
  if (lookout_) lookout_->hurry();
}

void PairKeeper::follow_contact() {
  const node::SharedValue* const known = shared(kContactName);
  if (known == nullptr || std::exchange(contact_version_, known->version) == known->version) return;
  Contact contact = decoded<Contact>(known->value.value_or("")).value_or(Contact());
  // A renewal keeps the password, and must not start a copy again.
  if (contact.nodes != dialling_.contact.nodes && contact.password != dialling_.contact.password)
    follower_.reset();
  dialling_.contact = std::move(contact);
}

// Every node saves the contact, so it changes only once a quarter of the addresses are new. The tool's
// versions are times, so a renewal never outranks a new password.
void PairKeeper::renew_contact(const std::vector<Address>& nodes) {
  const auto unknown = std::ranges::count_if(
      nodes, [&](const Address& node) { return std::ranges::count(dialling_.contact.nodes, node) == 0; });
  if (unknown > 0 && 4 * unknown >= std::ssize(nodes))
    set_contact({nodes, dialling_.contact.password}, contact_version_ + 1);
}

bool PairKeeper::has_contact() const {
  return parts_.shared.values().find(node::SharedValue::Kind::kContact, kContactName) != nullptr;
}

void PairKeeper::set_contact(const Contact& contact, std::uint64_t version) {
  parts_.shared.merge(
      {node::SharedValue::Kind::kContact, std::string(kContactName), version, encoded(contact)});
}

std::string_view PairKeeper::take(const Step& step) {
  if (step.own != side()) return "This node is in another cluster";
  follow_view();
  const replication::Withheld& held = parts_.data.holds().withheld();
  const cluster::Routing& routing = parts_.service.router.routing();
  const Epoch epoch = parts_.replica.view()->epoch;
  const Scene scene{
      epoch,
      cluster::ballot_number_of(epoch),
      {.cluster = routing.cluster, .place = {shard_, parts_.replica.end()}, .recoveries = routing.recoveries},
      parts_.data.counts().keys == 0 && ((held.restoring | held.migrating) & slots_).empty()};
  Pairings pairings = pairings_;
  Cursors cursors = keyspace::cursors_in(parts_.data.store());
  for (auto [slots, pairing] : pairings_.of(slots_)) {
    if (const std::string_view refusal = take_step(pairing, step, scene); !refusal.empty()) return refusal;
    pairings.set(slots, pairing);
    if (pairing.data != Pairing::Data::kPlaced) cursors.set(slots, std::nullopt);
  }
  write(pairings, cursors);
  return {};
}

void PairKeeper::learn(const Report& peer) {
  const cluster::Routing& routing = parts_.service.router.routing();
  if (!routing.recoveries_in(shard_, tenure_)) return;
  Pairings pairings = pairings_;
  Cursors cursors = keyspace::cursors_in(parts_.data.store());
  meet(pairings, cursors, slots_, side(), feed::lineage_of(routing.cluster, routing.recoveries), peer);
  write(pairings, cursors);
}

// B10: every node keeps the cluster's latest role, for a shard that loses its own. The primaries all make the
// same value, so they have nothing to exchange.
void PairKeeper::share_role() {
  const SlotSet paired = slots_ - unpaired_;
  if (paired.empty()) return;
  const Pairing own = paired_again(pairings_.at(paired.ranges().front().first), true);
  const auto rank = [](const Pairing& each) {
    return 2 * each.promised.value + (each.generation == each.promised ? 1 : 0);
  };
  const std::optional<Pairing> known = shared_role();
  if (known == own || (known && known->peer == own.peer && rank(*known) > rank(own))) return;
  const std::uint64_t version = std::max(rank(own), known ? shared(kRoleName)->version : 0) + 1;
  parts_.shared.merge({node::SharedValue::Kind::kContact, std::string(kRoleName), version, encoded(own)});
}

std::optional<Pairing> PairKeeper::shared_role() const {
  const node::SharedValue* const known = shared(kRoleName);
  return known != nullptr && known->value ? decoded<Pairing>(*known->value) : std::nullopt;
}

// It does not wait for writes to be let in, since a lone copy would answer reads meanwhile.
void PairKeeper::restore_role(Instant now) {
  if (unpaired_.empty() || !parts_.replica.view()->recovery) return;
  follow_contact();
  const std::optional<Pairing> usual = dialling_.contact.valid() ? shared_role() : std::nullopt;
  if (!usual || parts_.service.gate({.in_any_role = true}, now) != replication::Gate::kOpen) return;
  Pairings pairings = pairings_;
  pairings.set(unpaired_, paired_again(*usual, parts_.data.counts().keys == 0));
  write(pairings, keyspace::cursors_in(parts_.data.store()));
}

void PairKeeper::write(const Pairings& pairings, const Cursors& cursors) {
  if (pairings == pairings_) return;
  std::string group(kGroupOpening);
  keyspace::describe(pairings, group);
  keyspace::describe(cursors, group);
  QUORATE_CHECK(parts_.data.apply(group.append(kGroupClosing)));
  parts_.replica.executed(group);
  for (const auto& row : pairings.of(slots_)) {
    const SlotSet changed =
        pairings_.where([&](const Pairing& before) { return before.role != row.value.role; }, row.slots);
    if (changed.empty()) continue;
    os::log_info("The role of slots {:.100} is now {}", changed.text(), name_of(row.value.role));
    parts_.executor.parts().slots_rewritten([&](Slot slot) { return changed.contains(slot); });
    led_since_ = os::now();
  }
  follow_view();
}

void PairKeeper::note(const Receipt& receipt) {
  follow_view();
  const feed::Cursor& cursor = receipt.cursor;
  if (peer_ && receipt.from == peer_ && cursor.cluster == parts_.service.router.routing().cluster &&
      cursor.place.shard == shard_ && parts_.replica.has_passed(cursor.place.position))
    receipts_.note(receipt.slots, cursor);
}

std::optional<bool> PairKeeper::confirms(const Written& written) const {
  if (written.doubted || written.elsewhere || written.shard != shard_ ||
      !parts_.replica.has_passed(written.last))
    return false;
  return receipts_.cover(written.first, written.last.offset) ? std::optional(true) : std::nullopt;
}

std::optional<Summary> PairKeeper::summary() const {
  if (!peer_) return std::nullopt;
  feed::Millis through = receipts_.through(slots_ - standing_by_);
  for (const auto& row : (follower_ ? follower_->mirror().cursors() : Cursors()).of(standing_by_))
    through = std::min(through, row.value ? row.value->through : 0);
  const bool stopped = !pairings_.where(is_stopped, slots_).empty();
  Summary summary{stopped ? "stopped" : standing_by_.empty() ? "source" : "standby"};
  if (through != 0) summary.lag = std::max(Duration(os::cluster_micros() - through * 1000), Duration());
  if (stopped) {
    summary.problem = "has stopped for a promotion; finish that with quorate promote, or see quorate standby";
  } else if (!halted_.empty()) {
    summary.problem =
        "has halted, since its source was recovered and may lack confirmed writes; see quorate standby";
  } else if (!standing_by_.empty() && !has_room()) {
    summary.problem =
        "has paused following its source, since it is over maxmemory, or short of memory or disk";
  } else if (std::min(summary.lag.value_or(Duration::max()), os::now() - led_since_) > kLagWorthAnAlarm) {
    summary.problem = standing_by_.empty()
                          ? "leads a shard whose standby is over 5 s behind, or has no copy"
                          : "leads a shard that is over 5 s behind its source, or has no copy";
  }
  return summary;
}

Report PairKeeper::report() {
  follow_view();
  follow_contact();
  const cluster::Routing& routing = parts_.service.router.routing();
  Report report{.side = side(),
                .slots = slots_,
                .keys = parts_.data.counts().keys,
                .end = {shard_, parts_.replica.end()},
                .drained = pairings_.where(is_stopped, slots_) & receipts_.reaching(unchanged_since_),
                .peer_nodes = dialling_.contact.nodes,
                .trouble = dialling_.trouble,
                .lineage = feed::lineage_of(routing.cluster, routing.recoveries)};
  if (slots_.contains(0)) report.own_nodes = contacts_in(routing);
  report.pairings.take(pairings_, slots_);
  report.cursors.take(keyspace::cursors_in(parts_.data.store()), slots_);
  const Epoch epoch = parts_.replica.view()->epoch;
  report.token = epoch.value;
  for (const auto& row : pairings_.of(slots_))
    report.token = std::max(report.token, row.value.token(epoch, cluster::ballot_number_of(epoch)));
  if (const std::optional<Summary> shown = summary(); shown && shown->lag)
    report.lag_ms = to_millis(*shown->lag);
  return report;
}

}  // namespace quorate::standby
