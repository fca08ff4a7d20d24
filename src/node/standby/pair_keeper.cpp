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
constexpr Duration kPrimaryIsQuietAfter = 600ms;
constexpr Duration kLongestStall = 3s;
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

Side peer_of(const Pairings& pairings, const SlotSet& slots) {
  Side peer;
  for (const auto& row : pairings.of(slots))
    peer = std::max(peer, row.value.heeds_peer() ? row.value.peer : Side());
  return peer;
}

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
  follow_roles(now);
  if (!roles_) return look_out_for_heir(now);
  parts_.replica.standing().heard_at = now;
  if (!peer_) return lookout_.reset(), kNever;
  look_out(now);
  if (follower_ && follower_->has_failed()) {
    follower_.reset();
    follow_at_ = now + kFollowAgainAfter;
  }
  if (following_.empty() || !dialling_.contact.valid() || now < follow_at_) return lookout_->due();
  if (!follower_)
    follower_.emplace(dialling_, parts_.executor, parts_.replica,
                      Mirror(parts_.data, side(), following_, {}));
  if (!has_room()) dialling_.trouble = "this shard is short of memory or disk space";
  return std::min(lookout_->due(), follower_->tick(has_room() && may_write(now), now));
}

void PairKeeper::settle(Instant now) {
  follow_roles(now);
  if (follower_) follower_->send_receipts(now);
}

void PairKeeper::follow_roles(Instant now) {
  follow_view();
  follow_shared_role();
  if (roles_ && std::exchange(parts_.replica.standing().seconded_in, {}) == tenure_) {
    roles_->second();
    act_on_roles();
  }
  if (unwritten_ && may_write(now)) write_roles();
}

std::optional<Report> PairKeeper::ask(const SlotSet& slots, Side peer, Duration gap, Instant now) {
  follow_contact();
  if (!lookout_) lookout_.emplace(dialling_);
  return lookout_->tick(slots, peer, gap, now);
}

void PairKeeper::look_out(Instant now) {
  const bool waits = standing_by_.empty() && parts_.data.is_passive();
  const auto answer =
      ask(roles_->slots() | receipts_.departed(), peer_, waits ? kLookWhileStoppedEvery : kLookEvery, now);
  const cluster::Routing& routing = parts_.service.router.routing();
  if (!answer || !routing.recoveries_in(shard_, tenure_)) return;
  renew_contact(answer->own_nodes);
  note_departed(*answer);
  roles_->hear(*answer, side(), feed::lineage_of(routing.cluster, routing.recoveries));
  act_on_roles();
  follow_roles(now);
}

// B11: a shard may be without a primary for long enough to be given up. Its next one would not know that.
Instant PairKeeper::look_out_for_heir(Instant now) {
  const bool stalled = now > std::exchange(idled_at_, now) + kLongestStall;
  replication::Standing& standing = parts_.replica.standing();
  const replication::View* const view = parts_.replica.view();
  if (!standing.vouched_in || view == nullptr || parts_.data.pairings().empty())
    return lookout_.reset(), kNever;
  // A process that was stalled has not been looking out.
  if (stalled && now > standing.heard_at + kLongestStall) return standing.vouched_in = {}, kNever;
  if (const Instant due = standing.heard_at + kPrimaryIsQuietAfter; now < due) return lookout_.reset(), due;
  const Side peer = peer_of(parts_.data.pairings(), view->slots);
  if (!peer) return kNever;
  if (const auto answer = ask(view->slots, peer, kLookEvery, now)) {
    RoleCheck roles(parts_.data.pairings(), view->slots, {}, true);
    roles.hear(*answer, side(), {});
    if (!roles.vouches()) {
      os::log_info("The other cluster of the pair has been promoted while this copy had no primary");
      standing.vouched_in = {};
    }
  }
  return lookout_->due();
}

void PairKeeper::follow_view() {
  // The survivors of a recovery of the voters go on from the records that they have, which may be old ones.
  const cluster::Routing& routing = parts_.service.router.routing();
  if (std::exchange(cluster_, routing.cluster) != routing.cluster)
    tenure_ = parts_.replica.standing().vouched_in = {};
  // An assurance is about one shard's slots, and a spare does not look out.
  const replication::View* const held = parts_.replica.view();
  const std::optional<ShardId> shard = held != nullptr ? std::optional(held->shard) : std::nullopt;
  if (const auto before = std::exchange(member_of_, shard); before && before != shard)
    parts_.replica.standing().vouched_in = {};
  const replication::View* const view = parts_.replica.leading() ? parts_.replica.view() : nullptr;
  if (view == nullptr) {
    tenure_ = {}, peer_ = {}, unwritten_ = false;
    follower_.reset();
    return roles_.reset();
  }
  if (std::exchange(shard_, view->shard) != view->shard) receipts_ = {};
  receipts_.follow(view->slots, parts_.replica.committed(), os::cluster_micros() / 1000);
  const Pairings& stored = parts_.data.pairings();
  if (tenure_ == view->tenure && roles_->slots() == view->slots && roles_->stored() == stored) return;

  if (std::exchange(tenure_, view->tenure) != view->tenure) {
    const bool was_recovered = view->recovery || routing.recovered_ms != 0;
    roles_.emplace(stored, view->slots,
                   was_recovered ? feed::lineage_of(cluster_, view->recovery.value) : feed::Lineage(),
                   parts_.replica.standing().is_vouched_for(view->recovery),
                   view->incoming ? view->incoming->slots : SlotSet());
    acted_on_ = stored;
    peer_ = {};
    lookout_.reset();
  }
  roles_->follow(stored, view->slots);
  unchanged_since_ = parts_.replica.end().offset;
  recall_role();
  act_on_roles();
  share_role();
  if (lookout_) lookout_->hurry();
}

// Everything that depends on the roles follows them here, whether or not they have been stored.
void PairKeeper::act_on_roles() {
  const Pairings& known = roles_->known();
  const SlotSet& slots = roles_->slots();
  replication::Standing& standing = parts_.replica.standing();
  standing.unchecked = roles_->unchecked();
  standing.ended = roles_->ended();
  standing.vouched_in = roles_->vouches() ? tenure_ : Tenure();

  SlotSet unwritten;
  for (const auto& row : known.of(slots)) {
    unwritten =
        unwritten | roles_->stored().where([&](const Pairing& old) { return old != row.value; }, row.slots);
    receipts_.note_replacement(row.value.replaced, parts_.replica.end().offset);
    const SlotSet changed =
        acted_on_.where([&](const Pairing& before) { return before.role != row.value.role; }, row.slots);
    if (changed.empty()) continue;
    os::log_info("The role of slots {:.100} is now {}", changed.text(), name_of(row.value.role));
    parts_.executor.parts().slots_rewritten([&](Slot slot) { return changed.contains(slot); });
    led_since_ = os::now();
  }
  unwritten_ = !unwritten.empty();
  acted_on_ = known;

  if (const Side peer = peer_of(known, slots); std::exchange(peer_, peer) != peer) {
    led_since_ = os::now();
    receipts_.forget();
    follower_.reset();
  }
  const SlotSet halted = known.where(std::mem_fn(&Pairing::halted), slots);
  if (std::exchange(halted_, halted) != halted) {
    follower_.reset();
    if (!halted.empty())
      os::log_info("Slots {:.100} have halted and keep their data, since the source was recovered",
                   halted.text());
  }
  standing_by_ = known.where(std::mem_fn(&Pairing::is_standby), slots);
  following_ = roles_->stored().where(std::mem_fn(&Pairing::is_standby), standing_by_) -
               (roles_->is_recovered() ? roles_->unanswered() | unwritten : SlotSet());
  if (follower_ && follower_->mirror().slots() != following_) follower_.reset();
}

void PairKeeper::follow_contact() {
  const node::SharedValue* const known = shared(kContactName);
  if (known == nullptr || std::exchange(contact_version_, known->version) == known->version) return;
  Contact contact = decoded<Contact>(known->value.value_or("")).value_or(Contact());
  // A renewal keeps the password, and must not start a copy again.
  if (contact.password != dialling_.contact.password) {
    if (contact.nodes != dialling_.contact.nodes) follower_.reset();
    if (lookout_) lookout_.emplace(dialling_);
  }
  dialling_.contact = std::move(contact);
}

// Every node saves the contact, so it changes only once a quarter of the addresses are new.
void PairKeeper::renew_contact(const std::vector<Address>& nodes) {
  const auto unknown = std::ranges::count_if(
      nodes, [&](const Address& node) { return std::ranges::count(dialling_.contact.nodes, node) == 0; });
  if (unknown > 0 && 4 * unknown >= std::ssize(nodes))
    share_contact({nodes, dialling_.contact.password}, contact_version_ + 1);
}

bool PairKeeper::has_contact() const {
  return parts_.shared.values().find(node::SharedValue::Kind::kContact, kContactName) != nullptr;
}

// A new password must outrank the old one and its renewals, also if the tool's clock is behind.
bool PairKeeper::set_contact(const Contact& contact, std::uint64_t least_version) {
  constexpr std::uint64_t kAboveUnseenRenewals = 1000;
  constexpr std::uint64_t kAboveClocks = std::uint64_t{1} << 62;
  constexpr std::uint64_t kVersionsOfATurn = std::uint64_t{1} << 24;
  const node::SharedValue* const known = shared(kContactName);
  // Gossip may have brought this run's contact, or a renewal of it.
  const auto is_in_force = [&] {
    const std::optional<Contact> own = decoded<Contact>(shared(kContactName)->value.value_or(""));
    return own && own->password == contact.password;
  };
  if (known != nullptr && known->value == encoded(contact)) return true;
  share_contact(contact,
                contact.turn != 0
                    ? kAboveClocks + contact.turn * kVersionsOfATurn
                    : std::max(least_version, known != nullptr ? known->version + kAboveUnseenRenewals : 0));
  return is_in_force();
}

void PairKeeper::share_contact(const Contact& contact, std::uint64_t version) {
  parts_.shared.merge(
      {node::SharedValue::Kind::kContact, std::string(kContactName), version, encoded(contact)});
}

SlotSet PairKeeper::half_done() const {
  const replication::Withheld& held = parts_.data.holds().withheld();
  return (held.restoring | held.migrating) & roles_->slots();
}

std::string_view PairKeeper::take(const Step& step) {
  if (step.own != side()) return "This node is in another cluster";
  follow_view();
  const cluster::Routing& routing = parts_.service.router.routing();
  const Epoch epoch = parts_.replica.view()->epoch;
  const Scene scene{
      epoch,
      cluster::ballot_number_of(epoch),
      {.cluster = routing.cluster, .place = {shard_, parts_.replica.end()}, .recoveries = routing.recoveries},
      parts_.data.counts().keys == 0 && half_done().empty()};
  if (const std::string_view refusal = roles_->take(step, scene); !refusal.empty()) return refusal;
  if (step.kind == Step::Kind::kRecopy) follower_.reset();
  act_on_roles();
  if (unwritten_) write_roles();
  return {};
}

// B10: every node keeps the cluster's latest role, for a shard that loses its own. The primaries all make the
// same value, so they have nothing to exchange.
void PairKeeper::share_role() {
  const SlotSet paired =
      roles_->stored().where([](const Pairing& slot) { return bool(slot.peer); }, roles_->slots());
  if (paired.empty() || roles_->is_recovered()) return;
  const Pairing own = paired_again(roles_->stored().at(paired.ranges().front().first), true);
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

void PairKeeper::follow_shared_role() {
  const std::uint64_t digest = parts_.shared.values().digest();
  if (std::exchange(shared_digest_, digest) == digest) return;
  usual_ = shared_role().value_or(Pairing());
  if (!roles_) return;
  recall_role();
  act_on_roles();
}

void PairKeeper::recall_role() {
  follow_contact();
  if (const std::optional<Pairing> usual = dialling_.contact.valid() ? shared_role() : std::nullopt)
    roles_->recall(*usual, parts_.data.counts().keys == 0);
}

void PairKeeper::write_roles() {
  std::string group(kGroupOpening);
  keyspace::describe(roles_->known(), group);
  keyspace::describe(roles_->cursors_after(keyspace::cursors_in(parts_.data.store())), group);
  QUORATE_CHECK(parts_.data.apply(group.append(kGroupClosing)));
  parts_.replica.executed(group);
  follow_view();
}

void PairKeeper::note(const Receipt& receipt) {
  follow_view();
  const feed::Cursor& cursor = receipt.cursor;
  if (peer_ && receipt.from == peer_ && cursor.cluster == parts_.service.router.routing().cluster &&
      cursor.place.shard == shard_ && parts_.replica.has_passed(cursor.place.position))
    receipts_.note(receipt.slots, cursor);
}

// A standby that copied slots from their next owner sends this node no receipt for them.
void PairKeeper::note_departed(const Report& peer) {
  const cluster::Routing& routing = parts_.service.router.routing();
  const auto follows = [&](const Pairing& slot) { return slot.peer == side() && slot.is_standby(); };
  for (const auto& [slots, cursor] : peer.cursors.of(peer.pairings.where(follows, receipts_.departed()))) {
    const cluster::Routing::Shard* const owner = cursor ? routing.shard(cursor->place.shard) : nullptr;
    if (owner != nullptr && owner->id != shard_ &&
        cursor->lineage() == feed::lineage_of(routing.cluster, routing.recoveries))
      receipts_.note_elsewhere(slots & owner->slots, cursor->through);
  }
}

bool PairKeeper::was_replaced(const Written& written) const {
  return written.any() && !written.confirmed && written.shard == shard_ &&
         receipts_.was_replaced(written.first);
}

std::optional<bool> PairKeeper::confirms(const Written& written) const {
  if (written.doubted || written.elsewhere || written.shard != shard_ ||
      !parts_.replica.has_passed(written.last))
    return false;
  return written.confirmed || receipts_.cover(written.first, written.last.offset) ? std::optional(true)
                                                                                  : std::nullopt;
}

NodeRole PairKeeper::node_role() const {
  const replication::View* const view = parts_.replica.view();
  if (view == nullptr || parts_.data.pairings().empty() || view->slots.empty())
    return usual_.is_source() ? NodeRole::kSource : NodeRole::kPassive;
  const replication::Standing& standing = parts_.replica.standing();
  if (parts_.data.is_passive() || (roles_ && !standing.ended.empty())) return NodeRole::kPassive;
  if (standing.vouched_in || !peer_of(pairings(), view->slots)) return NodeRole::kSource;
  // Its shard may be unable to store a stop of which the others know.
  return usual_.is_source() ? NodeRole::kUnchecked : NodeRole::kPassive;
}

std::optional<Summary> PairKeeper::summary() const {
  if (!peer_) return std::nullopt;
  feed::Millis through = receipts_.through(roles_->slots() - standing_by_);
  for (const auto& row : (follower_ ? follower_->mirror().cursors() : Cursors()).of(standing_by_))
    through = std::min(through, row.value ? row.value->through : 0);
  const bool stopped = !roles_->known().where(is_stopped, roles_->slots()).empty();
  Summary summary{stopped ? "stopped" : standing_by_.empty() ? "source" : "standby"};
  if (through != 0) summary.lag = std::max(Duration(os::cluster_micros() - through * 1000), Duration());
  if (stopped) {
    summary.problem = "has stopped for a promotion; finish that with quorate promote, or see quorate standby";
  } else if (!roles_->unchecked().empty()) {
    summary.unchecked = true;
    summary.problem =
        "serves nothing until its standby says that it was not promoted, however long that takes. If you "
        "are sure that the standby was not promoted, end the wait with quorate unpair";
  } else if (!halted_.empty()) {
    summary.problem =
        "has halted, since its source was recovered and may lack confirmed writes; see quorate standby";
  } else if (follower_ && !follower_->mirror().oversized().empty()) {
    summary.problem =
        "cannot copy a slot again by itself, since it is over 1 GiB or too large for its free memory; run "
        "quorate standby";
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
  const SlotSet& slots = roles_->slots();
  Report report{.side = side(),
                .slots = slots,
                .keys = parts_.data.counts().keys,
                .end = {shard_, parts_.replica.end()},
                .drained = roles_->stored().where(is_stopped, slots) & receipts_.reaching(unchanged_since_),
                .peer_nodes = dialling_.contact.nodes,
                .trouble = dialling_.trouble,
                .lineage = feed::lineage_of(routing.cluster, routing.recoveries),
                .unchecked = roles_->unchecked(),
                .micros = static_cast<std::uint64_t>(os::cluster_micros()),
                .half_done = half_done()};
  if (slots.contains(0)) report.own_nodes = contacts_in(routing);
  report.pairings.take(pairings(), slots);
  report.cursors.take(roles_->cursors_after(keyspace::cursors_in(parts_.data.store())), slots);
  if (follower_) report.cursors.take(follower_->mirror().cursors(), following_);
  if (follower_) report.oversized = follower_->mirror().oversized();
  const Epoch epoch = parts_.replica.view()->epoch;
  report.token = epoch.value;
  for (const auto& row : pairings().of(slots))
    report.token = std::max(report.token, row.value.token(epoch, cluster::ballot_number_of(epoch)));
  if (const std::optional<Summary> shown = summary(); shown && shown->lag)
    report.lag_ms = to_millis(*shown->lag);
  return report;
}

}  // namespace quorate::standby
