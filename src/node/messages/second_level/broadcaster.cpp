#include "node/messages/second_level/broadcaster.h"

#include <algorithm>

#include "base/overloaded.h"
#include "os/clock.h"

namespace quorate::node {
namespace {

constexpr Duration kRedialAfter = 100ms;
// After a lane has left a live hub, by when every node should have heard of that.
constexpr Duration kSendToFormerHub = 500ms;
constexpr Duration kListenAtFormerHub = 3s;
// Another node may have heard of a new hub this much sooner.
constexpr Duration kHeadStart = 500ms;
// Messages wait this long for the other nodes to dial a hub, when the last one is out of reach.
constexpr Duration kTimeToListen = 2 * kRedialAfter;
// A primary that has kept a message for this long may have been paused, and replaced.
constexpr Duration kLongHold = 100ms;
// A node that was paused has heard what it missed within this time.
constexpr Duration kTimeToCatchUp = 1s;
constexpr Duration kConfirmEvery = 50ms;
// Longer than a hub's failover. A publisher's writes at healthy shards wait this long, once.
constexpr Duration kWaitForSilentHub = 1s;
constexpr Duration kKeepUnconfirmed = 5s;
constexpr std::size_t kMaxUnconfirmedBytes = 8 << 20;  // In a lane.
constexpr std::size_t kMaxGivenUp = 4096;              // Channels in a lane,
constexpr std::size_t kLongestGivenUp = 1024;          // and bytes in the name of one.
constexpr std::size_t kMaxOriginLanes = 1 << 16;

bool has_room_for(const auto& channels, const std::string& channel) {
  return (channels.size() < kMaxGivenUp && channel.size() <= kLongestGivenUp) || channels.contains(channel);
}

}  // namespace

Broadcaster::Broadcaster(Links& links, Stats& stats, Deliver deliver, Miss miss,
                         SeemedDeadSince seemed_dead_since)
    : links_(links),
      stats_(stats),
      deliver_(std::move(deliver)),
      miss_(std::move(miss)),
      seemed_dead_since_(std::move(seemed_dead_since)),
      sender_(links, stats),
      receipts_(2 * Hub::kPatience, [this](LinkId link) { sender_.send(link, messages::Probe{}); }) {
  links_.set_user(Purpose::kBroadcast, *this);
}

Broadcaster::~Broadcaster() {
  for (const auto& [hub, uplink] : uplinks_) links_.close(uplink.link);
}

void Broadcaster::update(const cluster::Routing& routing) {
  const Instant now = os::now();
  late_.update(routing);
  const auto led = std::exchange(leads_, late_.own() ? std::optional(late_.own()->shard) : std::nullopt);
  if (led != leads_) {
    for (const auto& [hub, uplink] : uplinks_) sender_.send(uplink.link, messages::Role{leads_});
  }
  const auto has_its_slots = [&](const auto& shard) { return shard.id == led && !shard.slots.empty(); };
  if (led && !leads_)
    step_down(routing.nodes[routing.self].in_sync || std::ranges::none_of(routing.shards, has_its_slots),
              now);
  self_ = routing.nodes[routing.self].address;
  // A node that is out of sync may have failed, or may be joining another shard.
  const auto is_alive = [&](const Address& hub, bool surely) {
    return std::ranges::any_of(routing.nodes, [&](const cluster::Routing::Node& node) {
      return node.address == hub && !node.failed && (node.in_sync || !node.shard || !surely);
    });
  };
  LaneSet missed{};
  for (std::size_t i = 0; i < lanes_.size(); ++i) {
    Lane& lane = lanes_[i];
    const auto* const shard = routing.owner(commands::slot_of_hub(i));
    const Address hub =
        shard != nullptr && routing.nodes.size() > 1 ? routing.nodes[shard->contact].address : Address();
    if (shard != nullptr) lane.epoch = shard->epoch;
    hub_.set_serving(i, hub == self_);
    if (hub != lane.hub) {
      // The new hub knows nothing of the messages that passed any other in between.
      missed[i] = lane.hub.port != 0 && seemed_dead_since_(now - kTimeToCatchUp);
      if (lane.hub.port != 0) lane.former[lane.hub] = now + kListenAtFormerHub;
      lane.switch_at = now + (lane.outlet.port != 0 ? kSendToFormerHub : kTimeToListen);
      // However often the hub changes, messages leave a former one while the other nodes still listen there.
      if (const auto former = lane.former.find(lane.outlet); former != lane.former.end())
        lane.switch_at = std::min(lane.switch_at, former->second - kListenAtFormerHub / 2);
      if (lane.is_unused()) lane.switch_at = now;
      if (lane.former.erase(lane.hub = hub) == 0) tell_lane(hub, i, true);
      changing_ = true;
      redial_at_ = {};
    }
    if (lane.outlet.port != 0 && lane.outlet != hub && !is_alive(lane.outlet, true)) lose_outlet(lane, now);
    std::erase_if(lane.former, [&](const auto& former) {
      return !is_alive(former.first, false) && (tell_lane(former.first, i, false), true);
    });
  }
  if (changing_) follow_hubs(now);
  miss(missed);
}

// Its clients have gone on at the new primary, whose messages must not be followed by older ones. A turn sees
// to that.
void Broadcaster::step_down(bool handed_over, Instant now) {
  deposed_at_ = now;
  for (Lane& lane : lanes_) {
    std::erase_if(lane.unconfirmed, [&](const Unconfirmed& message) {
      if (handed_over && message.id.turn.publisher != 0) return false;
      give_up(lane, message);
      return true;
    });
    if (!handed_over) lane.given_up.clear();
  }
  receipts_.ask(now);
}

void Broadcaster::give_up(Lane& lane, const Unconfirmed& message) {
  lane.unconfirmed_bytes -= message.bytes();
  if (receipts_.is_echoed(message.link, message.probe)) return;
  if (!message.link) ++stats_.broadcasts_dropped;
  note_given_up(lane, message.channel, message.link, message.probe);
}

void Broadcaster::note_given_up(Lane& lane, const std::string& channel, LinkId link, std::uint64_t probe) {
  if (has_room_for(lane.given_up, channel)) lane.given_up[channel] = {link, probe};
}

// After a pause it waits for news of a successor, as in admit(), since a primary that has failed tells of
// none.
void Broadcaster::tell_of_loss(std::string_view channel, Instant made_at) {
  Lane& lane = lanes_[commands::lane_of(channel)];
  const bool paused = seemed_dead_since_(made_at);
  if (lane.is_unused() || (paused && !leads_)) return;
  const Instant now = os::now();
  if (paused && lane.outlet.port != 0) lose_outlet(lane, now);
  ++stats_.broadcasts_dropped;
  note_given_up(lane, std::string(channel), {}, 0);
  lane.untold = true;
  confirm_at_ = now;
}

bool Broadcaster::flushed() {
  return undelivered(0) == 0 &&
         std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.given_up.empty(); });
}

void Broadcaster::lose_outlet(Lane& lane, Instant now) {
  lane.outlet = {};
  lane.switch_at = std::min(lane.switch_at, now + kTimeToListen);
  changing_ = true;
}

Instant Broadcaster::follow_hubs(Instant now) {
  Instant due = kNever;
  LaneSet missed{};
  for (std::size_t i = 0; i < lanes_.size(); ++i) {
    Lane& lane = lanes_[i];
    if (now >= lane.switch_at) {
      lane.outlet = lane.hub;
      lane.switch_at = kNever;
      forget_confirmed(lane, now);
      tell_of_given_up(lane);
      tell_of_partly_confirmed(lane, now);
      for (Unconfirmed& message : lane.unconfirmed) send(lane, message, now);
    }
    due = std::min(due, lane.switch_at);
    std::erase_if(lane.former, [&](const auto& former) {
      const auto& [node, until] = former;
      // It is probed at once, and again when the others have left it. That echo follows its last messages.
      const Instant quiet_at = until - kListenAtFormerHub / 2;
      const auto uplink = uplinks_.find(node);
      const Instant since = now < quiet_at ? until - kListenAtFormerHub : quiet_at;
      const bool drained =
          uplink == uplinks_.end() || receipts_.is_echoed_since(uplink->second.link, since, now);
      if (now < until) return due = std::min(due, now < quiet_at ? quiet_at : until), false;
      missed[i] |= !drained;
      tell_lane(node, i, false);
      return true;
    });
  }
  std::erase_if(uplinks_, [&](const auto& uplink) {
    const auto uses = [&](const Lane& lane) {
      const auto awaits_echo = [&](const auto& each) { return each.second.first == uplink.second.link; };
      return lane.listens_at(uplink.first) || lane.outlet == uplink.first ||
             (lane.switch_at != kNever && std::ranges::any_of(lane.given_up, awaits_echo));
    };
    if (std::ranges::any_of(lanes_, uses)) return false;
    links_.close(uplink.second.link);
    receipts_.forget(uplink.second.link);
    sender_.forget(uplink.second.link);
    return true;
  });
  changing_ = due != kNever;
  miss(missed);
  return due;
}

std::set<Address> Broadcaster::hubs_for(std::string_view name, bool pattern) const {
  std::set<Address> hubs;
  for (const Lane& lane : pattern ? std::span(lanes_) : std::span(&lanes_[commands::lane_of(name)], 1)) {
    hubs.insert(lane.hub);
    for (const auto& [former, until] : lane.former) hubs.insert(former);
  }
  return hubs;
}

Broadcaster::Uplink* Broadcaster::uplink_to(const Address& hub) {
  if (hub.port == 0) return nullptr;
  const auto [entry, fresh] = uplinks_.try_emplace(hub);
  Uplink& uplink = entry->second;
  if (!fresh) return &uplink;
  uplink.link = links_.connect(hub, Purpose::kBroadcast);
  sender_.send(uplink.link, messages::Role{leads_});
  for (const bool pattern : {false, true}) {
    for (const auto& [name, subscribers] : wanted_[pattern]) {
      if (pattern || lanes_[commands::lane_of(name)].listens_at(hub))
        tell(uplink, name, pattern, subscribers, true);
    }
  }
  return &uplink;
}

void Broadcaster::tell(Uplink& uplink, std::string_view name, bool pattern, std::size_t subscribers,
                       bool resumed) {
  ++uplink.unanswered;
  sender_.send(uplink.link, messages::Want{name, pattern, subscribers > 0, subscribers, resumed});
}

// A hub with no link is told when it gets one.
void Broadcaster::tell_lane(const Address& hub, std::size_t lane, bool wanted) {
  const auto uplink = uplinks_.find(hub);
  if (uplink == uplinks_.end()) return;
  for (const auto& [name, subscribers] : wanted_[0]) {
    if (commands::lane_of(name) == lane) tell(uplink->second, name, false, wanted ? subscribers : 0, wanted);
  }
}

// After a pause, its publisher may have gone on at another primary. So it waits for news of that, which would
// drop it. One that was merely slow must not wait, since replies would overtake it and all that follow it.
bool Broadcaster::admit(Instant made_at) {
  const Instant now = os::now();
  if (now < made_at + kLongHold) return true;
  if (deposed_at_ >= made_at) return false;
  if (!seemed_dead_since_(made_at)) return true;
  for (Lane& lane : lanes_) {
    if (leads_ && lane.outlet.port != 0) lose_outlet(lane, now);
  }
  return true;
}

void Broadcaster::publish(std::string_view channel, std::string_view message, commands::MessageId id) {
  Lane& lane = lanes_[commands::lane_of(channel)];
  late_.admit(channel, late_.own());
  last_published_ = id.number;
  published_lanes_ |= messaging::lanes_of(channel, false);
  if (lane.is_unused()) return;
  const Instant now = os::now();
  Unconfirmed fresh{std::string(channel), std::string(message), id, now, late_.own()};
  // What can no longer be kept goes to the hub at once, though some node may not listen there yet.
  if (lane.outlet.port == 0 && lane.unconfirmed_bytes + fresh.bytes() > kMaxUnconfirmedBytes) {
    lane.switch_at = now;
    follow_hubs(now);
  }
  send(lane, fresh, now);
  lane.unconfirmed_bytes += fresh.bytes();
  lane.unconfirmed.push_back(std::move(fresh));
  if (lane.unconfirmed_bytes > kMaxUnconfirmedBytes) forget_confirmed(lane, now);
  confirm_at_ = std::min(confirm_at_, now + kConfirmEvery);
}

void Broadcaster::send(const Lane& lane, Unconfirmed& message, Instant now) {
  const Uplink* const uplink = uplink_to(lane.outlet);
  if (uplink == nullptr) return;
  const commands::MessageId id = message.id;
  // A turn's time can be earlier than a message of that turn.
  const Duration age = std::max<Duration>(now - message.published_at, 0us);
  const messages::FullMessage full{{message.channel, message.text, id.origin, id.number},
                                   static_cast<std::uint32_t>(age.count()),
                                   message.from,
                                   id.turn.publisher,
                                   id.turn.number};
  sender_.send_message(uplink->link, message.channel, encoded(messages::Frame(full)));
  message.link = uplink->link;
  message.probe = receipts_.sent(uplink->link);
}

void Broadcaster::tell_of_given_up(Lane& lane) {
  forget_arrived(lane);
  const Uplink* const uplink = lane.given_up.empty() ? nullptr : uplink_to(lane.outlet);
  if (uplink == nullptr) return;
  for (auto& [channel, last] : lane.given_up) {
    if (last.first == uplink->link) continue;  // It may yet arrive.
    sender_.send(uplink->link, messages::Dropped{channel});
    last = {uplink->link, receipts_.sent(uplink->link)};
  }
}

// It comes before any message on the new link, so each node can tell whether it lacks them.
void Broadcaster::tell_of_partly_confirmed(Lane& lane, Instant now) {
  if (lane.outlet.port == 0) return;
  for (const auto& [channel, id] : std::exchange(lane.partly_confirmed, {})) {
    if (now < lane.partly_confirmed_at + kKeepUnconfirmed)
      sender_.send(uplink_to(lane.outlet)->link, messages::Dropped{channel, id.origin, id.number});
  }
}

void Broadcaster::forget_arrived(Lane& lane) {
  std::erase_if(lane.given_up,
                [&](const auto& each) { return receipts_.is_echoed(each.second.first, each.second.second); });
}

// And those that are too old or too many.
void Broadcaster::forget_confirmed(Lane& lane, Instant now) {
  for (; !lane.unconfirmed.empty(); lane.unconfirmed.pop_front()) {
    const Unconfirmed& oldest = lane.unconfirmed.front();
    if (!receipts_.is_echoed(oldest.link, oldest.probe) && now < oldest.published_at + kKeepUnconfirmed &&
        lane.unconfirmed_bytes <= kMaxUnconfirmedBytes)
      return;
    if (oldest.link && lane.unconfirmed_bytes > kMaxUnconfirmedBytes)
      lane.last_unkept = {
          .id = oldest.id, .published_at = oldest.published_at, .link = oldest.link, .probe = oldest.probe};
    give_up(lane, oldest);
  }
}

Instant Broadcaster::confirm(Instant now) {
  if (now < confirm_at_) return confirm_at_;
  confirm_at_ = kNever;
  receipts_.ask(now);
  for (Lane& lane : lanes_) {
    if (std::exchange(lane.untold, false)) tell_of_given_up(lane);
    forget_confirmed(lane, now);
    forget_arrived(lane);
    if (!lane.unconfirmed.empty() || !lane.given_up.empty()) confirm_at_ = now + kConfirmEvery;
  }
  return confirm_at_;
}

std::uint64_t Broadcaster::undelivered(std::uint64_t through) {
  const Instant now = os::now();
  const std::uint64_t number = through == 0 ? last_published_ : std::min(through, last_published_);
  receipts_.ask(now);
  const bool done = std::ranges::all_of(lanes_, [&](Lane& lane) {
    forget_confirmed(lane, now);
    const auto is_awaited = [&](const Unconfirmed& message) {
      return message.id.number <= number && now < message.published_at + kWaitForSilentHub;
    };
    const Unconfirmed& unkept = lane.last_unkept;
    if (unkept.link && !receipts_.is_echoed(unkept.link, unkept.probe) && is_awaited(unkept)) return false;
    return lane.unconfirmed.empty() || !is_awaited(lane.unconfirmed.front());
  });
  return done ? 0 : number;
}

std::uint64_t Broadcaster::unheard(commands::Lanes lanes, std::uint64_t epochs, std::uint64_t mark) {
  const Instant now = os::now();
  const Instant then = mark == 0 ? now : std::min(now, Instant(Duration(mark)));
  bool done = true;
  for (std::size_t i = 0; i < lanes_.size(); ++i) {
    Lane& lane = lanes_[i];
    if ((lanes >> i & 1) == 0) continue;
    epochs -= std::min(epochs, lane.epoch.value);
    if (lane.hub.port == 0) continue;
    done &= receipts_.is_echoed_since(uplink_to(lane.hub)->link, then, now);
    for (const auto& [former, until] : lane.former) {
      if (uplinks_.contains(former)) done &= receipts_.is_echoed_since(uplinks_.at(former).link, then, now);
    }
    forget_confirmed(lane, now);
    done &= lane.unconfirmed.empty() || lane.unconfirmed.front().published_at > then;
  }
  return done && epochs == 0 ? 0 : then.time_since_epoch().count();
}

bool Broadcaster::set_interest(std::string_view name, bool pattern, std::size_t subscribers) {
  const bool first = !wanted_[pattern].contains(name);
  for (const Address& hub : hubs_for(name, pattern)) {
    Uplink* const uplink = uplink_to(hub);
    if (uplink == nullptr) continue;
    first || subscribers == 0 ? tell(*uplink, name, pattern, subscribers)
                              : sender_.send(uplink->link, messages::Count{name, pattern, subscribers});
  }
  subscribers > 0 ? void(wanted_[pattern][std::string(name)] = subscribers)
                  : void(wanted_[pattern].erase(std::string(name)));
  return first;
}

bool Broadcaster::settled() const {
  return std::ranges::all_of(uplinks_, [](const auto& entry) { return entry.second.unanswered == 0; });
}

Instant Broadcaster::tick(Instant now) {
  const Instant due = std::min({hub_.echo_probes(now), changing_ ? follow_hubs(now) : kNever, confirm(now)});
  if (now < redial_at_) return std::min(due, redial_at_);
  redial_at_ = kNever;
  if (!wants_any()) return due;
  for (const Address& hub : hubs_for({}, true)) uplink_to(hub);
  return due;
}

std::size_t Broadcaster::on_link_input(LinkId link, std::string_view bytes) {
  const auto uplink = std::ranges::find(uplinks_, link, [](const auto& entry) { return entry.second.link; });
  return take_sized(bytes, [&](std::string_view body) {
    const std::optional<messages::Frame> frame = decoded<messages::Frame>(body);
    if (!frame) return;  // From a later version.
    has_heard_of_rise_ |= std::holds_alternative<messages::Risen>(*frame);
    uplink == uplinks_.end() ? take_as_hub(link, *frame, body) : take(uplink->second, *frame);
  });
}

// A sender that is late to hear of a new hub takes its message for delivered, though nobody listens here.
void Broadcaster::take_as_hub(LinkId link, const messages::Frame& frame, std::string_view bytes) {
  hub_.take(link, frame, bytes);
  const auto* const full = std::get_if<messages::FullMessage>(&frame);
  if (full == nullptr) return;
  const std::string_view channel = full->message.channel;
  const Lane& lane = lanes_[commands::lane_of(channel)];
  if (lane.hub == self_ || lane.hub.port == 0) return;
  const auto former = lane.former.find(self_);
  if (former != lane.former.end() && os::now() < former->second - kHeadStart) return;
  sender_.send(uplink_to(lane.hub)->link, messages::Dropped{channel});
  miss_(channel, false);
}

void Broadcaster::take(Uplink& uplink, const messages::Frame& frame) {
  std::visit(Overloaded{[&](const messages::Noted&) { --uplink.unanswered; },
                        [&](const messages::FullMessage& full) { take_message(uplink.link, full); },
                        [&](const messages::Dropped& dropped) { take_dropped(dropped); },
                        [&](const messages::Missed& missed) { miss_(missed.name, missed.pattern); },
                        [&](const messages::Probe&) { sender_.send(uplink.link, messages::Echo{}); },
                        [&](const messages::Echo& echo) { take_echo(uplink.link, echo.partial); },
                        [](const auto& /*for_a_hub*/) {}},
             frame);
}

void Broadcaster::take_echo(LinkId link, bool partial) {
  const Instant now = os::now();
  receipts_.echoed(link);
  for (Lane& lane : lanes_) {
    const auto outlet = uplinks_.find(lane.outlet);
    if (!partial && outlet != uplinks_.end() && outlet->second.link == link) lane.partly_confirmed.clear();
    if (!partial) continue;
    for (const Unconfirmed& message : lane.unconfirmed) {
      if (message.link != link || !receipts_.is_echoed(link, message.probe)) break;
      if (has_room_for(lane.partly_confirmed, message.channel))
        lane.partly_confirmed[message.channel] = message.id;
      lane.partly_confirmed_at = now;
    }
  }
}

void Broadcaster::take_dropped(const messages::Dropped& dropped) {
  const auto received = received_.find({dropped.origin, commands::lane_of(dropped.channel)});
  if (dropped.origin == 0 || received == received_.end() || received->second.latest < dropped.number)
    miss_(dropped.channel, false);
}

void Broadcaster::miss(const LaneSet& missed) {
  if (std::ranges::count(missed, true) == 0) return;
  for (const bool pattern : {false, true}) {
    for (const auto& [name, subscribers] : Names(wanted_[pattern])) {
      if (pattern || missed[commands::lane_of(name)]) miss_(name, pattern);
    }
  }
}

bool Broadcaster::leads_to_hub(LinkId link, const Lane& lane) const {
  const auto uplink = uplinks_.find(lane.hub);
  return uplink != uplinks_.end() && uplink->second.link == link;
}

void Broadcaster::take_message(LinkId link, const messages::FullMessage& full) {
  const messages::Message& message = full.message;
  if (received_.size() > kMaxOriginLanes) received_.clear();
  Received& received = received_[{message.origin, commands::lane_of(message.channel)}];
  const bool overtaken = received.last_before < message.number && message.number < received.first_on_link &&
                         !leads_to_hub(link, lanes_[commands::lane_of(message.channel)]);
  if (message.number <= received.latest && !overtaken) return;
  if (!overtaken) {
    if (link != received.link) received = {link, received.latest, message.number};
    received.latest = message.number;
  }
  if (overtaken || !late_.admit(message.channel, full.from)) {
    ++stats_.broadcasts_dropped;
    return miss_(message.channel, false);
  }
  deliver_(message.channel, message.text, {message.origin, message.number, {full.publisher, full.turn}},
           full.age_micros == 0 ? kNever : os::now() - Duration(full.age_micros));
}

void Broadcaster::on_link_closed(LinkId link) {
  sender_.forget(link);
  const auto uplink = std::ranges::find(uplinks_, link, [](const auto& entry) { return entry.second.link; });
  if (uplink == uplinks_.end()) return hub_.forget(link);
  const Address hub = uplinks_.extract(uplink).key();
  // As opposed to ending with its node.
  const bool stalled = receipts_.is_overdue(link, os::now());
  receipts_.forget(link);
  redial_at_ = std::min(redial_at_, os::now() + kRedialAfter);
  LaneSet missed{};
  for (std::size_t i = 0; i < lanes_.size(); ++i) {
    missed[i] = lanes_[i].former.erase(hub) != 0 && stalled;
    if (lanes_[i].outlet == hub) lose_outlet(lanes_[i], os::now());
  }
  miss(missed);
}

}  // namespace quorate::node
