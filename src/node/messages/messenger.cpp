#include "node/messages/messenger.h"

#include "base/check.h"
#include "commands/arguments.h"
#include "commands/parts.h"
#include "keyspace/message_effects.h"
#include "node/links/sized_frames.h"
#include "os/clock.h"
#include "os/entropy.h"

namespace quorate::node {
namespace {

using commands::Message;
using messaging::Lane;

// Longer than a hub's failover. A gateway's client that has changed shard waits this long, once.
constexpr Duration kWaitForHubsTaking = 1s;

// A gateway listens on a client's connection. The Exchange knows that link by the client's id, plus this.
constexpr std::uint64_t kGatewayLinks = 1ULL << 62;

bool is_classic(const Message& message) { return message.reach == Message::Reach::kCluster; }

}  // namespace

Messenger::Messenger(Parts parts)
    : parts_(parts), exchange_(*this, parts.data.store().ledger(), os::entropy()) {
  parts_.links.set_user(Purpose::kMessages, *this);
  exchange_.follow_map({.down = messaging::kAllLanes}, os::now());
}

// ---- The map and the shard ----

void Messenger::update(const cluster::Routing& routing) {
  const Instant now = os::now();
  in_cluster_ |= static_cast<bool>(routing.cluster);
  follow_map(now);
  shard_losses_.update(routing, now);
  close_for_losses(now);
}

void Messenger::close_for_losses(Instant now) {
  if (now >= shard_losses_.due())
    parts_.executor.miss_all(exchange_.spread(), shard_losses_.take_lost_lanes(now));
}

// Messages are not copied to a standby, so a cluster that is no longer the source has none of those that its
// subscribers wait for. A spare may be late to learn its role, and so the primaries tell of a loss.
void Messenger::close_subscribers(Instant now) {
  parts_.executor.parts().channels.disconnect_all();
  if (in_cluster_ && parts_.replica.leading()) exchange_.tell_of_loss(now);
}

// While it has no hubs, the Exchange confirms subscriptions at once, and closes them later if they have
// missed any message.
void Messenger::follow_map(Instant now) {
  const cluster::Routing& routing = parts_.service.router.routing();
  messaging::Exchange::Map map{.down = in_cluster_ && !routing.shards.empty() ? commands::Lanes()
                                                                              : messaging::kAllLanes};
  for (Lane lane = 0; in_cluster_ && lane < messaging::kLanes; ++lane) {
    const cluster::Routing::Shard* const shard = routing.owner(messaging::slot_of_hub(lane));
    if (shard == nullptr) continue;
    map.self = routing.nodes[routing.self].address;
    map.hubs[lane] = {routing.nodes[shard->primary].address, shard->epoch};
    if (shard->state == cluster::Routing::Shard::State::kDown && !routing.isolated && !routing.too_few_voters)
      map.down |= 1 << lane;
  }
  if (in_cluster_ && routing.level < kFifthProtocolLevel) map.spread = messaging::Spread::kByChannel;
  const bool changes = map.spread != exchange_.spread();
  // A gateway of 0.3.1 must not compare places in the lanes of two levels.
  if (changes) parts_.executor.miss_all(map.spread, messaging::kAllLanes);
  exchange_.follow_map(map, now);
  // What it published while it waited to join a cluster of level 4 has taken the wrong lane.
  if (changes && map.spread == messaging::Spread::kByChannel && exchange_.has_own_messages())
    exchange_.tell_of_loss(now);
}

// A new primary's ledger is whole once its gate has been open.
void Messenger::follow_shard(Instant now) {
  const replication::View* const view =
      in_cluster_ && parts_.replica.leading() ? parts_.replica.view() : nullptr;
  if ((view != nullptr ? view->epoch : Epoch()) == led_) return;
  const bool whole = view != nullptr && (led_.value >= view->tenure.value || is_open(kLibrarySlot, false));
  if (!whole && !led_) return;
  led_ = whole ? view->epoch : Epoch();
  using Shard = messaging::Exchange::Shard;
  exchange_.lead(whole ? Shard{view->shard, view->tenure, view->epoch, view->slots} : Shard(), now);
}

Instant Messenger::tick(Instant now) {
  follow_shard(now);
  for (const auto& [link, frame] : std::exchange(from_gateways_, {}))
    frame.empty() ? exchange_.link_closed(link, now) : exchange_.received(link, frame, now);
  close_for_losses(now);
  const Instant due = std::min(exchange_.tick(now), shard_losses_.due());
  return std::exchange(wants_turn_, false) ? now : due;
}

// A restore, a migration or a standby withholds keys, and messages are none.
bool Messenger::is_open(Slot slot, bool write) {
  return parts_.service.gate({.slot = slot, .write = write, .in_any_role = true}, os::now()) ==
         replication::Gate::kOpen;
}

void Messenger::write(Slot slot, const messaging::Change& change) {
  QUORATE_CHECK(parts_.data.store().ledger().apply(slot, change));
  keyspace::describe_change(slot, change, entries_);
}

// No read of a key has to wait for these entries.
void Messenger::begin_round(messaging::Round round) {
  const replication::Barrier barrier =
      parts_.replica.executed(entries_, entries_.empty() ? replication::Footprint() : replication::Keys());
  entries_ = {};
  wants_turn_ = true;
  parts_.service.replies.hold_messages(barrier, 0,
                                       std::bind_front(&messaging::Exchange::end_round, &exchange_, round));
}

// ---- Publishing ----

// A node that waits to join a cluster has no hub yet, but its messages are that cluster's.
bool Messenger::uses_exchange() const { return in_cluster_ || !parts_.settings.join.empty(); }

// A script or transaction may write, and is never refused for another shard's sake. A gateway's PUBLISH is
// kept as theirs are, but only for as long as a direct one would wait.
bool Messenger::is_backed_up(std::string_view channel, commands::Publishing publishing) const {
  if (publishing == commands::Publishing::kInside) return false;
  const Lane lane = exchange_.lane_of(channel);
  const Instant now = os::now();
  const Duration stalled = exchange_.stalled_for(lane, now);
  return exchange_.is_full(lane, now) || stalled == Duration::max() ||
         (publishing == commands::Publishing::kForGateway && stalled > messaging::Publisher::kPatience);
}

// That of the request's last entry, so that its messages move with its keys or its stored reply.
std::optional<Slot> Messenger::slot_for_messages(std::string_view entries) const {
  const SlotSet& served = parts_.data.served();
  if (entries.empty() || served.empty()) return std::nullopt;
  Slot slot = served.ranges().front().first;
  while (const std::optional<Entry> entry = take_entry(entries))
    slot = served.contains(entry->slot) ? entry->slot : slot;
  return slot;
}

std::string_view Messenger::route(std::span<Message> messages, std::string_view entries) {
  if (!uses_exchange()) return entries;
  follow_shard(os::now());
  const std::optional<Slot> slot = led_ ? slot_for_messages(entries) : std::nullopt;
  for (Message& message : messages | std::views::filter(is_classic)) {
    if (slot) {
      const messaging::Post post{.channel = message.channel, .text = message.text, .turn = message.turn};
      message.kept = exchange_.keep(*slot, post, message.after.value_or(messaging::Trail()), os::now());
    } else {
      // A script or transaction was let past a full lane in case it would write. Its reply tells of the
      // doubt.
      message.dropped = exchange_.is_full(exchange_.lane_of(message.channel), os::now());
      message.ticket = parts_.dispatcher.ticket();
      parts_.dispatcher.await_hubs(1, message.bytes());
    }
  }
  if (entries_.empty()) return entries;
  if (entries.starts_with(kGroupOpening))
    entries =
        entries.substr(kGroupOpening.size(), entries.size() - kGroupOpening.size() - kGroupClosing.size());
  routed_ = fmt::format("{}{}{}{}", kGroupOpening, entries, std::exchange(entries_, {}), kGroupClosing);
  return routed_;
}

bool Messenger::pass_to_hub(const Message& message, bool may_leave) {
  const Instant now = os::now();
  if (message.kept != 0) {
    may_leave ? exchange_.release_kept(message.kept, message.made_at, now) : exchange_.doubt_kept();
  } else if (message.ticket.reply != 0) {
    may_leave && !message.dropped
        ? exchange_.publish(message.channel, message.text, message.turn, message.ticket, message.made_at, now)
        : settle(message.ticket, false);
  } else if (in_cluster_) {  // It was made before this node had a cluster.
    exchange_.tell_of_loss(now);
  } else {
    return false;
  }
  return true;
}

void Messenger::settle(messaging::Ticket ticket, bool succeeded) {
  parts_.stats.broadcasts_dropped += succeeded ? 0 : 1;
  parts_.dispatcher.settle(ticket, succeeded);
  wants_turn_ |= parts_.dispatcher.has_waiting();
}

std::uint64_t Messenger::undelivered(std::uint64_t through) {
  const messaging::Serial mark = std::min(through != 0 ? through : UINT64_MAX, exchange_.mark());
  return exchange_.awaits_hub(mark, os::now() - kWaitForHubsTaking) ? mark : 0;
}

std::size_t Messenger::audience_beyond(ShardId shard, std::string_view channel) const {
  return exchange_.audience_beyond(shard, channel);
}

// ---- Listening ----

// A client expects every message that is published after it has seen its subscription confirmed.
void Messenger::interest(std::string_view name, bool pattern, std::size_t subscribers) {
  parts_.dispatcher.await_hubs(exchange_.want(name, pattern, subscribers, parts_.dispatcher.ticket()), 0);
}

bool Messenger::hears(std::string_view name, bool pattern, std::string_view channel) const {
  return exchange_.listener(exchange_.lane_of(channel)).is_noted(name, pattern);
}

bool Messenger::matches(std::string_view pattern, std::string_view channel) const {
  return commands::glob_match(pattern, channel);
}

void Messenger::deliver(const messaging::Post& post, messaging::Place place, Instant made_at) {
  parts_.executor.deliver(post.channel, post.text, commands::MessageId::at(place, post.lane(), post.turn),
                          made_at);
}

std::uint64_t Messenger::unheard(commands::Lanes lanes, std::uint64_t mark) {
  mark = std::min(mark != 0 ? mark : UINT64_MAX, exchange_.mark());
  return exchange_.catch_up(lanes | 1 << messaging::kCommonLane, mark) ? 0 : mark;
}

// It also asks the hubs for heartbeats, so that the next answer is later.
commands::Places Messenger::covered(std::string_view name, bool pattern) {
  exchange_.catch_up(messaging::lanes_of(exchange_.spread(), name, pattern), exchange_.mark());
  commands::Places places;
  const bool common = exchange_.spread() == messaging::Spread::kCommon;
  for (Lane lane = 0; lane < messaging::kLanes; ++lane)
    places[lane] = exchange_.listener(common ? messaging::kCommonLane : lane).covered(name, pattern);
  return places;
}

// ---- Links ----

messaging::LinkId Messenger::connect(const Address& node) {
  return messaging::LinkId(parts_.links.connect(node, Purpose::kMessages).value);
}

void Messenger::send(messaging::LinkId link, std::string_view frame) {
  if (link.value < kGatewayLinks) return send_sized(parts_.links, LinkId(link.value), frame);
  Connection* const gateway = gateway_of(link);
  if (gateway == nullptr) return;
  parts_.dispatcher.guard_message(*gateway);
  parts_.dispatcher.push(*gateway, commands::push_of_frame(frame).view());
}

// A gateway's link is closed at the backlog of any subscriber instead.
std::size_t Messenger::unsent(messaging::LinkId link) const {
  return link.value < kGatewayLinks ? parts_.links.unsent(LinkId(link.value)) : 0;
}

Connection* Messenger::gateway_of(messaging::LinkId link) const {
  const auto found = parts_.clients.all().find(link.value - kGatewayLinks);
  return found != parts_.clients.all().end() ? &*found->second : nullptr;
}

// A push must not come amid the running command's reply, so the Exchange gets the frame in its next turn.
void Messenger::pass_to_own_hub(const commands::Session& link, std::string_view frame) {
  from_gateways_.emplace_back(link.id + kGatewayLinks, frame);
}

std::size_t Messenger::on_link_input(LinkId link, std::string_view bytes) {
  const Instant now = os::now();
  return take_sized(
      bytes, [&](std::string_view frame) { exchange_.received(messaging::LinkId(link.value), frame, now); });
}

void Messenger::on_link_closed(LinkId link) {
  exchange_.link_closed(messaging::LinkId(link.value), os::now());
}

}  // namespace quorate::node
