#include "sim/gateway/cluster.h"

#include "base/entry.h"
#include "commands/call.h"
#include "quiet_host.h"

namespace quorate::sim::gateways {

Cluster::Cluster(Stage& stage, unsigned shards, Duration latency, unsigned unborn)
    : stage_(stage), latency_(latency), shards_(shards + unborn) {
  std::vector<Shard> map;
  for (unsigned id = 0; id < shards_.size(); ++id) {
    const SlotSet slots =
        id < shards ? SlotSet(id * kSlotCount / shards, (id + 1) * kSlotCount / shards - 1) : SlotSet();
    map.push_back(shards_[id].shard = {.id = id, .slots = slots, .primary = Node::address_of(id * kCopies)});
  }
  for (NodeNumber number = 0; number < shards_.size() * kCopies; ++number)
    nodes_.push_back(std::make_unique<Node>(stage, number, map, [this](Node& node) { start_round(node); }));
  for (const auto& origin : nodes_) origin->carry = std::bind_front(&Cluster::carry, this, std::ref(*origin));
  for (const auto& node : nodes_)
    node->committed = [this] {
      return messages_.empty() ? messaging::Place() : messaging::Place{Epoch(1), messages_.size()};
    };
  for (Truth& truth : shards_) {
    install(truth, truth.shard.id * kCopies);
    for (const auto& node : nodes_) node->hear(truth.shard);
  }
}

void Cluster::pass_on(NodeNumber from, NodeNumber to, Task arrival) {
  Instant& last = last_arrivals_[{from, to}];
  last = std::max(keeps_order_ || to == kNobody ? last + 1us : Instant(),
                  stage_.now() + stage_.any_scale(10us, 2s));
  stage_.after(last - stage_.now(), std::move(arrival));
}

// A hub puts all messages in one order, and then each node gets them as late as it may.
void Cluster::carry(const Node& origin, const std::string& channel, const std::string& text,
                    commands::MessageId id) {
  left_at_[text] = stage_.now();
  pass_on(origin.number, kNobody, [=, this] {
    const messaging::Place place{Epoch(1), messages_.size() + 1};
    const auto known_as = messages_[text] = commands::MessageId::at(place, messaging::kCommonLane, id.turn);
    for (const auto& node : nodes_)
      pass_on(kNobody, node->number, [=, &to = *node] { to.deliver(channel, text, known_as); });
  });
}

std::multimap<Instant, std::string> Cluster::take_fed_messages() {
  std::multimap<Instant, std::string> all;
  for (const auto& node : nodes_) all.merge(node->fed_messages);
  return all;
}

unsigned Cluster::feeds_harmed() const {
  unsigned count = feeds_harmed_;
  for (const auto& node : nodes_) count += node->feeds_closed;
  return count;
}

std::vector<Address> Cluster::addresses() const {
  std::vector<Address> addresses;
  for (const auto& node : nodes_) addresses.push_back(Node::address_of(node->number));
  return addresses;
}

void Cluster::dial(Wire& from, const Address& to) {
  Node& node = *nodes_.at(to.port - 1);
  Wire& end = wires_.emplace_back(stage_, latency_, [&node] { node.serve(); });
  Wire::join(from, end);
  node.up ? node.accept(end) : end.reset();
}

void Cluster::start_round(Node& node) {
  Truth& truth = shard_of(node);
  if (truth.primary != node.number || std::exchange(truth.round_under_way, true)) return;
  const Duration delay =
      stage_.random.chance(0.02) ? stage_.any_scale(1ms, 50ms) : stage_.random.between(1us, 2 * latency_);
  stage_.after(delay, [this, &truth, &node, count = node.tail.size()] {
    truth.round_under_way = false;
    if (truth.primary != node.number || !node.up || stage_.now() < node.frozen_until)
      return primary_of(truth).serve();
    const std::size_t confirmed = std::min(count, node.tail.size());
    truth.log.insert(truth.log.end(), node.tail.begin(),
                     node.tail.begin() + static_cast<std::ptrdiff_t>(confirmed));
    node.confirm(confirmed);
  });
}

void Cluster::install(Truth& truth, NodeNumber primary) {
  Shard& shard = truth.shard;
  shard.epoch = ++last_epoch_;
  shard.state = Shard::State::kServing;
  shard.primary = Node::address_of(truth.primary = primary);
  shard.replicas.clear();
  for (NodeNumber copy = shard.id * kCopies; copy < (shard.id + 1) * kCopies; ++copy) {
    if (copy != primary) shard.replicas.push_back(Node::address_of(copy));
  }
  primary_of(truth).own_epoch = Epoch(shard.epoch);
  primary_of(truth).lead(Tenure(shard.epoch), truth.log, shard.slots);
  announce(shard);
}

void Cluster::announce(const Shard& shard) {
  for (const auto& node : nodes_)
    stage_.after(stage_.any_scale(10us, 200ms), [&node = *node, shard] { node.hear(shard); });
}

// The old primary notices that it has been replaced only after `notice`.
void Cluster::fail_over(Truth& truth, Duration delay, Duration notice) {
  Node& old = primary_of(truth);
  truth.busy = true;
  truth.shard.state = delay > 2s && stage_.random.chance(0.5) ? Shard::State::kDown : Shard::State::kElecting;
  if (delay > 250ms) announce(truth.shard);
  stage_.after(delay, [this, &truth, &old, notice, tail = old.tail, logged = truth.log.size()] {
    const std::deque<std::string>& unconfirmed = old.up || truth.log.size() != logged ? old.tail : tail;
    truth.log.insert(
        truth.log.end(), unconfirmed.begin(),
        unconfirmed.begin() + static_cast<std::ptrdiff_t>(stage_.random.below(unconfirmed.size() + 1)));
    install(truth,
            old.number / kCopies * kCopies + (old.number + 1 + stage_.random.below(kCopies - 1)) % kCopies);
    stage_.after(notice, [&truth, &old] {
      old.up = true;
      old.step_down();
      truth.busy = false;
    });
  });
}

void Cluster::move_slots(Truth& from, Truth& to, SlotSet slots) {
  Node& source = primary_of(from);
  Node& target = primary_of(to);
  from.busy = to.busy = true;
  source.stopped = slots;
  for (const auto& [truth, node] : {std::pair(&from, &source), std::pair(&to, &target)}) {
    truth->log.insert(truth->log.end(), node->tail.begin(), node->tail.end());
    node->confirm(node->tail.size());
  }
  stage_.after(stage_.any_scale(100us, 100ms), [this, &from, &to, &source, &target, slots] {
    if (!source.tail.empty() || !target.tail.empty()) return move_slots(from, to, slots);
    std::string pieces;
    for (const auto cursor = source.db.snapshot(slots);
         cursor->next(pieces, 1 << 20) != replication::SnapshotCursor::Step::kDone;) {
    }
    std::string& arriving = to.log.emplace_back();
    std::string_view left = pieces;
    const auto library = target.db.import_library();
    while (const std::optional<Entry> entry = take_entry(left))
      entry->slot == kLibrarySlot ? void(library->apply(entry->whole)) : void(arriving += entry->whole);
    library->describe(slots, arriving);
    source.db.describe_drop(slots, from.log.emplace_back());
    QUORATE_CHECK(target.db.apply(to.log.back()) && source.db.apply(from.log.back()));
    from.shard.slots = from.shard.slots - slots;
    to.shard.slots = to.shard.slots | slots;
    for (Truth* const truth : {&from, &to}) {
      truth->shard.epoch = ++last_epoch_;
      truth->busy = false;
      primary_of(*truth).own_epoch = Epoch(truth->shard.epoch);
      primary_of(*truth).set_slots(truth->shard.slots);
      announce(truth->shard);
    }
  });
}

void Cluster::wake_waiters_at_once() {
  for (const auto& node : nodes_) node->wakes_at_once = true;
}

void Cluster::refuse_writes(unsigned shard, Duration length) {
  bool& refuses = primary_of(shards_[shard]).refuses_writes = true;
  stage_.after(length, [&refuses] { refuses = false; });
}

void Cluster::move(unsigned from, unsigned to, const SlotSet& slots) {
  move_slots(shards_[from], shards_[to], slots);
  while (shards_[to].busy) stage_.run_to(stage_.now() + 100us);
}

void Cluster::delay_requests(unsigned shard, Duration length) {
  primary_of(shards_[shard]).delay_input(stage_.now() + length);
}

void Cluster::disturb_links(Duration length) {
  const double share = stage_.random.fraction();
  const bool resets = stage_.random.chance(0.5);
  for (Wire& wire : wires_) {
    if (!wire.open() || !stage_.random.chance(share)) continue;
    if (stage_.random.chance(0.6)) wire.stall_until(stage_.now() + length);
    if (stage_.random.chance(0.6)) wire.peer().stall_until(stage_.now() + length);
    feeds_harmed_ += Node::is_feed(wire) && (resets || length >= 1s) ? 1 : 0;
    if (resets) wire.reset();
  }
}

// Requests still arrive for a while, but the gateways hear nothing until they find their links broken.
void Cluster::lose_replies(Duration length) {
  for (Wire& wire : wires_) {
    if (!wire.open()) continue;
    wire.peer().stall_until(stage_.now() + length);
    stage_.after(length / 2, [this, &wire] {
      feeds_harmed_ += Node::is_feed(wire) ? 1 : 0;
      if (Node::is_feed(wire)) book_late_reset(wire.peer());
      wire.reset();
    });
  }
}

// Subscribers share a link, so one may join a link whose reset has yet to reach the gateway.
void Cluster::book_late_reset(Wire& gateways_end) {
  if (stage_.now() >= gateways_end.stalled_until()) return void(++feeds_harmed_);
  stage_.after(gateways_end.stalled_until() - stage_.now(),
               [this, &gateways_end] { book_late_reset(gateways_end); });
}

void Cluster::strike(Duration longest, bool harsh) {
  Random& random = stage_.random;
  Truth& truth = shards_[random.below(shards_.size())];
  Truth& other = shards_[random.below(shards_.size())];
  Node& primary = primary_of(truth);
  const Duration length =
      random.chance(0.3) ? random.between(1ms, longest) : stage_.any_scale(100us, longest);
  constexpr std::uint64_t kMove = 7;
  const std::uint64_t kind = restless_ && random.chance(0.7) ? kMove : random.below(harsh ? 9 : 8);
  stage_.trace(Detail::kSteps, primary.number, "fault {} for {} ms", kind, to_millis(length));
  if (kind <= 1) return disturb_links(length);
  if (kind == 8) return primary.forget_sessions();
  if (truth.busy) return;
  if (kind == 2) {
    fail_over(truth, length / 2, length / 2);
    shard_feeds_crashed_ += primary.has_shard_feed() ? 1 : 0;
    primary.crash();
  } else if (kind == 3) {
    primary.freeze_until(stage_.now() + length);
    // Unlike a real one, this map lists it as a replica while it is silent for two more seconds.
    feeds_harmed_ += length >= 4s && primary.has_shard_subscriber() ? 1 : 0;
    fail_over(truth, length / 2, length);
  } else if (kind == 4) {
    fail_over(truth, 1us, length);
  } else if (kind == 5) {
    bool& trouble = random.chance(0.5) ? primary.refuses_writes : primary.fickle;
    trouble = true;
    stage_.after(length, [&trouble] { trouble = false; });
  } else if (kind == 6) {
    // A node that is cut off may take a healthy shard for dead.
    Node& mistaken = *nodes_[random.below(nodes_.size())];
    Shard wrong = truth.shard;
    wrong.state = Shard::State::kDown;
    mistaken.hear(wrong);
    stage_.after(length, [&mistaken, &truth] { mistaken.hear(truth.shard); });
  } else if (&truth != &other && !other.busy && !truth.shard.slots.empty()) {
    // A shard's first slot holds the replies of commands with no key.
    const bool from_start = restless_ && random.chance(0.7);
    const auto first = from_start ? truth.shard.slots.ranges().front().first
                                  : static_cast<Slot>(random.below(kSlotCount / 2));
    const SlotSet slots =
        truth.shard.slots & SlotSet(first, first + (from_start ? random.below(2000) : kSlotCount / 2 - 1));
    if (slots.empty() || slots == truth.shard.slots) return;
    if (random.chance(0.5)) lose_replies(length);
    move_slots(truth, other, slots);
  }
}

resp::Reply Cluster::read(const std::vector<std::string>& command) {
  const Slot slot = key_slot(command.at(1));
  const auto owner =
      std::ranges::find_if(shards_, [&](const Truth& truth) { return truth.shard.slots.contains(slot); });
  return read_at(owner->shard.id, command);
}

resp::Reply Cluster::read_at(unsigned shard, const std::vector<std::string>& command) {
  commands::QuietHost host;
  commands::Executor executor(primary_of(shards_[shard]).db, host, {});
  commands::Session session;
  executor.open(session);
  const std::vector<std::string_view> args(command.begin(), command.end());
  resp::Buffer out;
  executor.execute(session, executor.prepare(args), out);
  executor.close(session);
  std::string_view bytes = out.view();
  resp::Reply reply;
  resp::read_reply(bytes, reply);
  return reply;
}

}  // namespace quorate::sim::gateways
