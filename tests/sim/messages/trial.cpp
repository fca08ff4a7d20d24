#include "sim/messages/trial.h"

#include "sim/messages/fleet.h"

namespace quorate::sim::messages {
namespace {

constexpr Duration kFaultsFor = 20s;
constexpr Duration kLongestFault = 12s;
constexpr Duration kSettleFor = kLongestFault + 35s;
constexpr Duration kLongestDeafness = messaging::Listener::kLongestSilence + 2s;

class Trial {
 public:
  Trial(std::uint64_t seed, Detail detail)
      : stage(seed, detail),
        gentle_(seed % 4 == 0),
        cramped_(seed % 4 == 1),
        rises_(seed % 8 == 2),
        fleet_{stage,
               judge,
               static_cast<unsigned>(5 + random_.below(2)),
               static_cast<unsigned>(2 + random_.below(2)),
               limits(),
               rises_ ? messaging::Spread::kByChannel : messaging::Spread::kCommon} {
    for (std::size_t count = 2 + random_.below(6); channels_.size() < count;)
      channels_.push_back(fmt::format("{}{}", stage.pick(std::array{"a", "b"}), random_.below(1000)));
    clients_.resize(2 + random_.below(5));
    while (seed % 3 == 0 && roamers_.size() < 2) roamers_.push_back({++connections_});
  }

  void run() {
    const Duration pace = stage.any_scale(4ms, 300ms);
    repeat(kFaultsFor, 100us, pace, [this] { publish(); });
    for (Roamer& roamer : roamers_) repeat(kFaultsFor, 100us, pace, [this, &roamer] { publish(roamer); });
    repeat(kFaultsFor, 1ms, 1s, [this] { subscribe(); });
    repeat(kFaultsFor, gentle_ ? 1500ms : 5ms, 3s, [this] { gentle_ ? change() : harm(); });
    repeat(kFaultsFor + kSettleFor, 1s, 2s, [this] { check_awake(); });
    if (rises_) stage.after(random_.between(1s, kFaultsFor), [this] { fleet_.raise_level(); });
    stage.run_to(Instant(kFaultsFor + kSettleFor));
    for (const Subscriber& subscriber : subscribers_) {
      if (!is_open(subscriber)) continue;
      judge.check_complete(subscriber);
      if (subscriber.waits != 0) throw Violation{"a subscription was never confirmed", subscriber.name};
    }
    stage.run_to(stage.now());
    for (const std::string& channel : channels_) {
      const auto wants = [&](const Subscriber& each) { return is_open(each) && each.wants(channel); };
      if (std::cmp_not_equal(fleet_.roster().count(channel, matches),
                             std::ranges::count_if(subscribers_, wants)))
        throw Violation{"the roster stayed wrong", channel, true};
    }
    for (const Shard& shard : fleet_.shards) {
      const messaging::Ledger& ledger = fleet_.node(shard.primary).ledger;
      std::size_t left = ledger.kept().size();
      for (Lane lane = 0; lane < messaging::kLanes; ++lane) left += ledger.log(lane).bytes();
      if (left != 0)
        throw Violation{"a shard keeps messages for good", std::to_string(shard.record.id.value)};
    }
    if (gentle_ && fleet_.closed_subscribers + fleet_.doubted_publishes != 0)
      throw Violation{"an ordinary change closed a subscriber, or left a PUBLISH in doubt", "", true};
  }

  Stage stage;
  Judge judge{stage};

 private:
  struct Client {
    Node* node = nullptr;
    std::uint64_t connection = 0;
    std::vector<std::size_t> unsettled;  // Its plain messages.
  };

  // A gateway's client. It publishes at any shard, and sends a write again until it has an answer.
  struct Roamer {
    std::uint64_t connection;
    messaging::Trail trail;
    std::optional<std::size_t> unanswered;
    Slot slot = 0;
    const Node* asked = nullptr;
  };

  messaging::HubLimits limits() {
    messaging::HubLimits drawn = limits_of_hubs();
    if (!gentle_ && random_.chance(0.3)) drawn.count_for = stage.any_scale(1500ms, 10s);
    if (cramped_) drawn.stalled_bytes = (drawn.waiting_bytes = std::size_t{400} << random_.below(6)) / 4;
    return drawn;
  }

  messaging::HubLimits limits_of_hubs() {
    if (gentle_ || rises_ || random_.chance(0.3)) return {};
    return {stage.any_scale(50ms, 10s), std::size_t{200} << random_.below(8),
            std::size_t{200} << random_.below(11)};
  }

  void repeat(Duration until, Duration low, Duration high, const Task& task) {
    stage.after(stage.any_scale(low, high), [=, this] {
      if (stage.now() > Instant(until)) return;
      task();
      repeat(until, low, high, task);
    });
  }

  NodeNumber any_node() { return random_.below(fleet_.size()); }
  Shard& any_shard() { return fleet_.shards[random_.below(fleet_.shards.size())]; }
  Slot any_slot(const Node& node) {
    if (node.shard == nullptr || node.shard->record.slots.empty()) return 0;
    const SlotRange range = stage.pick(node.shard->record.slots.ranges());
    return range.first + random_.below(range.last - range.first + 1);
  }
  bool is_open(const Subscriber& subscriber) { return subscriber.open && homes_.at(&subscriber)->alive; }

  // A client whose write is left in doubt, or whose node has gone, starts afresh.
  void publish() {
    Client& client = clients_[random_.below(clients_.size())];
    if (client.node == nullptr || !client.node->alive || random_.chance(0.01))
      client = {&fleet_.node(random_.chance(0.6) ? any_shard().primary : any_node()), ++connections_};
    Node& node = *client.node;
    node.run([this, &node, &client, channel = stage.pick(channels_)] {
      if (client.node != &node) return;
      const Slot slot = any_slot(node);
      std::erase_if(client.unsettled, [&](std::size_t text) {
        return judge.message(text).confirmed || judge.message(text).doubted;
      });
      const bool writes = client.unsettled.empty() && node.may_write(slot) && random_.chance(write_share_);
      const std::size_t text = judge.publish(client.connection, channel, writes, node.exchange.spread());
      if (!writes) client.unsettled.push_back(text);
      stage.trace(Detail::kCommands, node.number, "publishes {} to {}{}", text, channel,
                  writes ? " with a write" : "");
      writes ? node.publish_with_write(text, channel, slot, {},
                                       [&client](const messaging::Trail* named) {
                                         if (named == nullptr) client = {};
                                       })
             : node.publish(text, channel);
    });
  }

  void publish(Roamer& client) {
    if (client.asked != nullptr && client.asked->alive) return;
    if (!client.unanswered) client.slot = random_.below(kSlotCount);
    const auto owner = std::ranges::find_if(
        fleet_.shards, [&](const Shard& shard) { return shard.record.slots.contains(client.slot); });
    Node& node = fleet_.node(owner->primary);
    client.asked = &node;
    node.run([this, &node, &client, channel = stage.pick(channels_)] {
      const auto answered = [&client](const messaging::Trail* named) {
        client.asked = nullptr;
        if (named != nullptr) client.trail.extend(*named), client.unanswered.reset();
      };
      if (!node.may_write(client.slot)) return answered(nullptr);
      if (client.unanswered) return node.repeat_write(*client.unanswered, answered);
      client.unanswered = judge.publish(client.connection, channel, true, node.exchange.spread());
      stage.trace(Detail::kCommands, node.number, "publishes {} to {} for a gateway", *client.unanswered,
                  channel);
      node.publish_with_write(*client.unanswered, channel, client.slot, client.trail, answered);
    });
  }

  void subscribe() {
    Node& node = fleet_.node(any_node());
    Subscriber* const leaver =
        subscribers_.empty() ? nullptr : &subscribers_[random_.below(subscribers_.size())];
    if (leaver != nullptr && is_open(*leaver) && random_.chance(0.7)) {
      Node& home = *homes_.at(leaver);
      home.run([&home, leaver] { home.unsubscribe(*leaver); });
      // Another comes while the hub's answers to the first are on their way.
      if (random_.chance(0.5))
        stage.after(stage.any_scale(10us, 5ms),
                    [=, this, &home] { subscribe(home, leaver->name, leaver->pattern); });
      return;
    }
    const bool pattern = random_.chance(0.2);
    subscribe(node, stage.pick(channels_).substr(0, pattern ? 1 : std::string::npos), pattern);
  }

  void subscribe(Node& node, const std::string& name, bool pattern) {
    node.run([=, this, &node] {
      stage.trace(Detail::kCommands, node.number, "subscribes to {}", name);
      Subscriber& subscriber = subscribers_.emplace_back(Subscriber{node.number, name, pattern, stage.now()});
      homes_[&subscriber] = &node;
      node.subscribe(subscriber);
    });
  }

  void check_awake() {
    const Instant then = stage.now() - kLongestDeafness;
    for (const Subscriber& subscriber : subscribers_) {
      if (is_open(subscriber) && homes_.at(&subscriber)->awake_since < then)
        judge.check_awake(subscriber, then);
    }
  }

  void replace_later(NodeNumber number, Duration delay) {
    for (Shard& shard : fleet_.shards) {
      if (shard.primary != number) continue;
      stage.after(delay, [this, &shard, tenure = shard.record.tenure] {
        if (shard.record.tenure == tenure) fleet_.fail_over(shard);
      });
    }
  }

  void kill(NodeNumber number, Duration longest_election) {
    fleet_.kill(number);
    replace_later(number, stage.any_scale(50ms, longest_election));
    stage.after(stage.any_scale(10ms, 2s), [this, number] { fleet_.restart(number); });
  }

  void pause(NodeNumber number, Duration duration) {
    stage.trace(Detail::kSteps, number, "pauses for {} s", seconds(duration));
    fleet_.node(number).pause(duration);
    if (duration > 150ms) replace_later(number, stage.any_scale(100ms, gentle_ ? 300ms : 5s));
  }

  void move(Shard& source) {
    Shard& target = any_shard();
    const Slot first = random_.chance(0.3) ? 0 : random_.below(kSlotCount);
    const SlotSet slots = source.record.slots & SlotSet(first, first + random_.below(kSlotCount - first));
    if (&source != &target && !slots.empty()) fleet_.move(source, target, slots);
  }

  void change() {
    switch (random_.below(5)) {
      case 0:
        return kill(any_shard().primary, 400ms);
      case 1:
        return pause(any_shard().primary, stage.any_scale(10ms, 1s));
      case 2:
        return fleet_.hand_over(any_shard());
      case 3:
        return move(any_shard());
      default:
        return fleet_.break_link();
    }
  }

  void harm() {
    const NodeNumber number = random_.chance(0.6) ? any_shard().primary : any_node();
    const Duration duration = stage.any_scale(50ms, kLongestFault);
    switch (random_.below(10)) {
      case 0:
        return kill(number, 8s);
      case 1:
        return pause(number, duration);
      case 2:
        fleet_.cut(number, duration);
        return random_.chance(0.7) ? replace_later(number, stage.any_scale(50ms, 2s)) : void();
      case 3:
        return fleet_.stall_link(duration);
      case 4:
        return fleet_.withhold_news(number, duration);
      case 5: {
        Shard& shard = any_shard();
        fleet_.leave_alone(shard, duration);
        return random_.chance(0.5) ? replace_later(shard.primary, stage.any_scale(10ms, 2s)) : void();
      }
      case 6: {
        // Two shards then keep one origin's messages, and one of them is out of reach.
        Shard& source = any_shard();
        fleet_.block_links(source.primary, stage.random.between(1s, kLongestFault));
        return stage.after(stage.any_scale(100ms, 1s), [this, &source] { move(source); });
      }
      case 7: {
        // An heir is replaced before it has had a round.
        Shard& shard = any_shard();
        fleet_.stall_rounds(shard, 600ms);
        stage.after(150ms, [this, &shard] { fleet_.fail_over(shard); });
        return stage.after(500ms, [this, &shard] { fleet_.fail_over(shard); });
      }
      default:
        return change();
    }
  }

  Random& random_ = stage.random;
  const bool gentle_;
  const bool cramped_;  // Nodes have little room for messages that wait.
  const bool rises_;    // It begins at protocol level 4.
  const double write_share_ = stage.pick(std::array{0.3, 0.9, 1.0});
  Fleet fleet_;
  std::vector<std::string> channels_;
  std::vector<Client> clients_;
  std::vector<Roamer> roamers_;
  std::uint64_t connections_ = 0;
  std::deque<Subscriber> subscribers_;
  std::map<const Subscriber*, Node*> homes_;
};

}  // namespace

Result run_trial(std::uint64_t seed, Detail detail) {
  Trial trial(seed, detail);
  Result result;
  try {
    trial.run();
  } catch (const Violation& violation) {
    result.violation = violation;
  }
  result.operations = trial.judge.deliveries();
  result.fingerprint = trial.stage.fingerprint();
  return result;
}

}  // namespace quorate::sim::messages
