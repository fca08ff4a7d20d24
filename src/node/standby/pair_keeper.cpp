#include "node/standby/pair_keeper.h"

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

std::string_view name_of(Pairing::Role role) {
  return role == Pairing::Role::kSource ? "source" : role == Pairing::Role::kStandby ? "standby" : "stopped";
}

bool is_stopped(const Pairing& slot) { return slot.role == Pairing::Role::kStopped; }

}  // namespace

bool PairKeeper::may_write(Instant now) const {
  return parts_.service.gate({.write = true, .during_restore = true, .in_any_role = true}, now) ==
         replication::Gate::kOpen;
}

Instant PairKeeper::tick(Instant now) {
  follow_view();
  if (!peer_) return kNever;
  follow_contact();
  if (!dialling_.contact.valid()) return now + kLookEvery;

  if (!lookout_) lookout_.emplace(dialling_);
  const bool waits = standing_by_.empty() && parts_.data.is_passive();
  const auto answer = lookout_->tick(slots_, peer_, waits ? kLookWhileStoppedEvery : kLookEvery, now);
  if (answer && may_write(now)) learn(*answer);
  if (follower_ && follower_->has_failed()) {
    follower_.reset();
    follow_at_ = now + kFollowAgainAfter;
  }
  if (standing_by_.empty() || now < follow_at_) return lookout_->due();
  if (!follower_) follower_.emplace(dialling_, parts_.data, parts_.replica, side(), standing_by_);
  const bool has_room = parts_.replica.shortage() == replication::Shortage::kNone;
  if (!has_room) dialling_.trouble = "this shard is short of memory or disk space";
  return std::min(lookout_->due(), follower_->tick(has_room && may_write(now), now));
}

void PairKeeper::settle(Instant now) {
  follow_view();
  if (follower_) follower_->send_receipts(now);
}

void PairKeeper::follow_view() {
  const replication::View* const view = parts_.replica.leading() ? parts_.replica.view() : nullptr;
  if (view == nullptr) {
    tenure_ = {}, peer_ = {};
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
  for (const auto& row : pairings_.of(slots_)) peer = std::max(peer, row.value.peer);
  if (tenure_ != view->tenure || peer_ != peer) {
    tenure_ = view->tenure, peer_ = peer;
    led_since_ = os::now();
    receipts_.forget();
    follower_.reset();
  }
  if (follower_ && follower_->slots() != standing_by_) follower_.reset();
  if (lookout_) lookout_->hurry();
}

void PairKeeper::follow_contact() {
  const node::SharedValue* const shared =
      parts_.shared.values().find(node::SharedValue::Kind::kContact, kContactName);
  if (shared == nullptr || std::exchange(contact_version_, shared->version) == shared->version) return;
  Contact contact = decoded<Contact>(shared->value.value_or("")).value_or(Contact());
  if (contact.nodes != dialling_.contact.nodes) follower_.reset();
  dialling_.contact = std::move(contact);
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
  const Scene scene{parts_.replica.view()->epoch,
                    {parts_.service.router.routing().cluster, {shard_, parts_.replica.end()}},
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
  Pairings pairings = pairings_;
  Cursors cursors = keyspace::cursors_in(parts_.data.store());
  for (const auto& [shared, theirs] : peer.pairings.of(peer.slots & slots_)) {
    for (auto [slots, own] : pairings_.of(shared)) {
      if (theirs.peer != side() || own.peer != peer.side) continue;
      const bool was_standby = own.is_standby();
      meet(own, theirs, peer.token);
      pairings.set(slots, own);
      if (own.is_standby() && !was_standby) cursors.set(slots, theirs.handed_at);
    }
  }
  write(pairings, cursors);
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
  for (const auto& row : (follower_ ? follower_->cursors() : Cursors()).of(standing_by_))
    through = std::min(through, row.value ? row.value->through : 0);
  const bool stopped = !pairings_.where(is_stopped, slots_).empty();
  Summary summary{stopped ? "stopped" : standing_by_.empty() ? "source" : "standby"};
  if (through != 0) summary.lag = std::max(Duration(os::cluster_micros() - through * 1000), Duration());
  if (stopped) {
    summary.problem = "has stopped for a promotion; finish that with quorate promote, or see quorate standby";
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
  Report report{.side = side(),
                .slots = slots_,
                .keys = parts_.data.counts().keys,
                .end = {shard_, parts_.replica.end()},
                .drained = pairings_.where(is_stopped, slots_) & receipts_.reaching(unchanged_since_),
                .peer_nodes = dialling_.contact.nodes,
                .trouble = dialling_.trouble};
  report.pairings.take(pairings_, slots_);
  report.cursors.take(keyspace::cursors_in(parts_.data.store()), slots_);
  for (const auto& row : pairings_.of(slots_))
    report.token = std::max(report.token, parts_.replica.view()->epoch.value + row.value.lift);
  if (const std::optional<Summary> shown = summary(); shown && shown->lag)
    report.lag_ms = to_millis(*shown->lag);
  return report;
}

}  // namespace quorate::standby
