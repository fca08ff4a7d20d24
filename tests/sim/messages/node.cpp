#include "base/check.h"
#include "sim/messages/fleet.h"

namespace quorate::sim::messages {
namespace {

constexpr Duration kGiveUpRoundsAfter = 1s;
// What a ticket's client is.
constexpr std::uint64_t kPublishing = 0;
constexpr std::uint64_t kSubscribing = 1;

}  // namespace

Node::Node(Fleet& fleet, NodeNumber number)
    : number(number),
      exchange(*this, ledger, fleet.stage.random(), fleet.limits),
      awake_since(fleet.stage.now()),
      fleet_(fleet),
      stage_(fleet.stage) {}

void Node::run(Task task) {
  if (!alive) return;
  if (stage_.now() < awake_since || !backlog_.empty()) return backlog_.push_back(std::move(task));
  task();
  turn();
}

void Node::pause(Duration duration) {
  awake_since = std::max(awake_since, stage_.now() + duration);
  stage_.after(duration, [this] {
    if (!alive || stage_.now() < awake_since) return;
    for (const Task& task : std::exchange(backlog_, {})) task();
    turn();
  });
}

void Node::turn() {
  const Instant due = std::max(exchange.tick(stage_.now()), stage_.now() + 1us);
  if (due >= turn_at_ && turn_at_ > stage_.now()) return;
  turn_at_ = due;
  if (due != kNever) stage_.after(due - stage_.now(), [this, due] { due == turn_at_ ? run([] {}) : void(); });
}

// A copy gets its ledger as a snapshot would bring it, and then the rest of the stream.
void Node::lead(Shard* led) {
  if (led == nullptr || led->record.tenure != tenure) {
    abandon();
    exchange.lead({}, stage_.now());
    ledger.clear();
    if (led != nullptr) {
      led->committed.describe(SlotSet::all(),
                              [&](Slot slot, const auto& change) { ledger.apply(slot, change); });
      for (const Written& each : led->tail) ledger.apply(each.slot, *decoded<messaging::Change>(each.change));
    }
  }
  shard = led;
  tenure = led != nullptr ? led->record.tenure : Tenure();
  slots_ = led != nullptr ? led->record.slots : SlotSet();
  if (led != nullptr) exchange.lead(led->record, stage_.now());
}

bool Node::is_open(Slot slot, bool write) {
  if (!slots_.contains(slot)) return false;
  if (!is_primary()) return true;  // It has not heard.
  return shard->record.slots.contains(slot) && !shard->stopped.contains(slot) && !(write && shard->alone);
}

void Node::write(Slot slot, const messaging::Change& change) {
  QUORATE_CHECK(is_open(slot, true));
  if (is_primary()) shard->tail.push_back({slot, encoded(change)});
  QUORATE_CHECK(ledger.apply(slot, change));
}

void Node::begin_round(messaging::Round round) {
  hold(true, [this, round](bool passed) { exchange.end_round(round, passed); });
}

void Node::hold(bool needs_round, std::function<void(bool)> end) {
  if (!needs_round && held_.empty()) return end(true);
  held_.push_back(
      {is_primary() ? shard->commits + shard->tail.size() : 0, needs_round, stage_.now(), std::move(end)});
  if (!std::exchange(in_round_, true)) try_round();
}

void Node::try_round() {
  stage_.after(stage_.any_scale(200us, 20ms), [this, began = stage_.now()] {
    run([this, began] {
      const bool passes = is_primary() && !fleet_.is_cut(number) && stage_.now() >= shard->stalled_until;
      while (passes && !held_.empty() && (held_.front().since <= began || !held_.front().needs_round)) {
        const Held held = std::move(held_.front());
        held_.pop_front();
        if (!shard->alone) fleet_.commit(*shard, held.through);
        held.end(true);
      }
      if (!held_.empty() && !passes && stage_.now() > held_.front().since + kGiveUpRoundsAfter) abandon();
      if ((in_round_ = !held_.empty())) try_round();
    });
  });
}

void Node::abandon() {
  for (const Held& held : std::exchange(held_, {})) held.end(false);
}

void Node::publish(std::size_t text, const std::string& channel) {
  hold(false, [this, text, channel, made_at = stage_.now()](bool passed) {
    if (!passed) return void(fleet_.judge.message(text).doubted = true);
    exchange.publish(channel, std::to_string(text), {}, {kPublishing, text + 1}, made_at, stage_.now());
  });
}

void Node::publish_with_write(std::size_t text, const std::string& channel, Slot slot,
                              const messaging::Trail& trail, Answered answered) {
  const auto arrival =
      exchange.keep(slot, {.channel = channel, .text = std::to_string(text)}, trail, stage_.now());
  messaging::Trail named;
  ledger.name_in(named, arrival);
  hold(true,
       [this, text, arrival, named, answered = std::move(answered), made_at = stage_.now()](bool passed) {
         if (passed) fleet_.judge.confirm(text);
         answered(passed ? &named : nullptr);
         passed ? exchange.release_kept(arrival, made_at, stage_.now()) : exchange.doubt_kept();
       });
}

void Node::repeat_write(std::size_t text, Answered answered) {
  hold(true, [this, text, named = ledger.trail_of_all(), answered = std::move(answered)](bool passed) {
    if (passed && fleet_.judge.message(text).write_committed) fleet_.judge.confirm(text);
    answered(passed ? &named : nullptr);
  });
}

void Node::subscribe(Subscriber& subscriber) {
  subscribers_.push_back(&subscriber);
  tickets_.push_back(&subscriber);
  announce(subscriber, {kSubscribing, tickets_.size()});
  if (subscriber.waits == 0) subscriber.confirmed_at = stage_.now();
}

void Node::unsubscribe(Subscriber& subscriber) {
  subscriber.open = false;
  if (std::erase(subscribers_, &subscriber) != 0) announce(subscriber, {});
}

void Node::announce(const Subscriber& changed, messaging::Ticket ticket) {
  const auto is_alike = [&](const Subscriber* each) {
    return each->name == changed.name && each->pattern == changed.pattern;
  };
  const std::size_t waits =
      exchange.want(changed.name, changed.pattern, std::ranges::count_if(subscribers_, is_alike), ticket);
  if (ticket.reply != 0) tickets_.back()->waits = waits;
}

void Node::settle(messaging::Ticket ticket, bool succeeded) {
  if (ticket.client == kPublishing) {
    if (succeeded) return fleet_.judge.confirm(ticket.reply - 1);
    fleet_.judge.message(ticket.reply - 1).doubted = true;
    return void(++fleet_.doubted_publishes);
  }
  Subscriber& subscriber = *tickets_.at(ticket.reply - 1);
  if (--subscriber.waits != 0) return;
  subscriber.confirmed_at = stage_.now();
  subscriber.counted = exchange.spread() == messaging::Spread::kCommon && subscriber.open && in_frame;
  const auto has_it = [&](const auto& listener) {
    return listener.second.contains({subscriber.pattern, subscriber.name});
  };
  if (subscriber.counted && std::ranges::none_of(fleet_.roster().names(), has_it))
    stage_.violate("a subscription was confirmed that the roster lacks", subscriber.name);
}

void Node::deliver(const messaging::Post& post, messaging::Place place, Instant made_at) {
  const messaging::Listener& listener = exchange.listener(exchange.lane_of(post.channel));
  for (Subscriber* each : subscribers_) {
    if (each->open && each->wants(post.channel) && made_at >= each->since &&
        listener.is_noted(each->name, each->pattern))
      fleet_.judge.hear(*each, post, place);
  }
}

// As at a real node, a closed subscriber is forgotten a little later.
void Node::miss(std::string_view name, bool pattern) {
  for (Subscriber* each : subscribers_) {
    if (each->name != name || each->pattern != pattern || !std::exchange(each->open, false)) continue;
    stage_.trace(Detail::kSteps, number, "closes a subscriber of {}", name);
    ++fleet_.closed_subscribers;
    stage_.after(stage_.any_scale(10us, 10ms), [this, each] { run([this, each] { unsubscribe(*each); }); });
  }
}

LinkId Node::connect(const Address& node) { return fleet_.connect(*this, node.port - 1); }
void Node::send(LinkId link, std::string_view frame) { fleet_.send(*this, link, frame); }
std::size_t Node::unsent(LinkId link) const { return fleet_.unsent(*this, link); }
void Node::close(LinkId link) { fleet_.close(link, this); }

}  // namespace quorate::sim::messages
