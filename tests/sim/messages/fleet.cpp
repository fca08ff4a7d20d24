#include "sim/messages/fleet.h"

namespace quorate::sim::messages {
namespace {

constexpr Duration kGiveUpLinkAfter = 3s;

Address address_of(NodeNumber number) { return {"node", static_cast<std::uint16_t>(number + 1)}; }

}  // namespace

Fleet::Fleet(Stage& stage, Judge& judge, unsigned nodes, unsigned shard_count, messaging::HubLimits limits,
             messaging::Spread spread)
    : stage(stage),
      judge(judge),
      limits(limits),
      cut_until_(nodes),
      no_news_until_(nodes),
      no_links_until_(nodes),
      epoch_(shard_count),
      spread_(spread) {
  for (NodeNumber number = 0; number < nodes; ++number)
    nodes_.push_back(std::make_unique<Node>(*this, number));
  for (const auto& each : nodes_) each->exchange.follow_map({.spread = spread}, stage.now());
  for (unsigned i = 0; i < shard_count; ++i) {
    const SlotSet slots(i * kSlotCount / shard_count, (i + 1) * kSlotCount / shard_count - 1);
    tell_primary(shards.emplace_back(Shard{{ShardId(i), Tenure(i + 1), Epoch(i + 1), slots}, i}));
  }
  tell_all();
}

bool Fleet::is_primary(NodeNumber number) const {
  return std::ranges::count(shards, number, &Shard::primary) != 0;
}

const messaging::Roster& Fleet::roster() const {
  const auto has_hub = [](const Shard& shard) { return shard.record.slots.contains(messaging::kHubSlot); };
  return std::ranges::find_if(shards, has_hub)->committed.log(messaging::kCommonLane).roster();
}

// ---- Links ----

LinkId Fleet::connect(Node& from, NodeNumber to) {
  last_link_ = last_link_.next();
  links_[last_link_].ways = {Direction{&node(to)}, Direction{&from}};
  return last_link_;
}

void Fleet::send(const Node& from, LinkId id, std::string_view frame) {
  const auto link = links_.find(id);
  if (link == links_.end()) return;
  const std::size_t way = link->second.ways[0].to == &from ? 1 : 0;
  Direction& direction = link->second.ways[way];
  direction.bytes += frame.size();
  direction.frames.emplace_back(frame);
  if (direction.frames.size() > 1) return;
  direction.moved_at = stage.now();
  stage.after(stage.any_scale(20us, 3ms), [=, this] { carry(id, way); });
}

std::size_t Fleet::unsent(const Node& from, LinkId id) const {
  const auto link = links_.find(id);
  return link == links_.end() ? 0 : link->second.ways[link->second.ways[0].to == &from ? 1 : 0].bytes;
}

void Fleet::carry(LinkId id, std::size_t way) {
  const auto link = links_.find(id);
  if (link == links_.end()) return;
  Direction& direction = link->second.ways[way];
  Node& to = *direction.to;
  const auto is_blocked = [&](const Direction& end) {
    return is_cut(end.to->number) || stage.now() < no_links_until_[end.to->number];
  };
  if (std::ranges::any_of(link->second.ways, is_blocked) || stage.now() < link->second.stalled_until) {
    if (stage.now() > direction.moved_at + kGiveUpLinkAfter) return close(id, nullptr);
    return stage.after(50ms, [=, this] { carry(id, way); });
  }
  if (!to.alive) return close(id, nullptr);
  std::vector<std::string> frames;
  for (std::size_t count = 1 + stage.random.below(2 * direction.frames.size());
       count > 0 && !direction.frames.empty(); --count, direction.frames.pop_front()) {
    direction.bytes -= direction.frames.front().size();
    frames.push_back(std::move(direction.frames.front()));
  }
  direction.moved_at = stage.now();
  if (!direction.frames.empty()) stage.after(stage.any_scale(20us, 1ms), [=, this] { carry(id, way); });
  to.run([this, &to, id, frames = std::move(frames)] {
    to.in_frame = true;
    for (const std::string& frame : frames) to.exchange.received(id, frame, stage.now());
    to.in_frame = false;
  });
}

// Each end finds out in its own time.
void Fleet::close(LinkId id, const Node* closer) {
  const auto link = links_.extract(id);
  if (!link) return;
  for (const Direction& direction : link.mapped().ways) {
    Node* const end = direction.to;
    if (end == closer) continue;
    stage.after(stage.any_scale(100us, 100ms),
                [=, this] { end->run([=, this] { end->exchange.link_closed(id, stage.now()); }); });
  }
}

void Fleet::break_link() {
  if (!links_.empty()) close(std::next(links_.begin(), stage.random.below(links_.size()))->first, nullptr);
}

void Fleet::stall_link(Duration duration) {
  if (links_.empty()) return;
  std::next(links_.begin(), stage.random.below(links_.size()))->second.stalled_until = stage.now() + duration;
}

// ---- Nodes ----

void Fleet::kill(NodeNumber number) {
  stage.trace(Detail::kSteps, number, "is killed");
  node(number).alive = false;
  std::vector<LinkId> own;
  for (const auto& [id, link] : links_) {
    if (link.ways[0].to->number == number || link.ways[1].to->number == number) own.push_back(id);
  }
  for (const LinkId id : own) close(id, nullptr);
}

void Fleet::restart(NodeNumber number) {
  if (node(number).alive) return;
  dead_.push_back(std::exchange(nodes_[number], std::make_unique<Node>(*this, number)));
  node(number).exchange.follow_map({.spread = spread_}, stage.now());
  tell(node(number));
}

void Fleet::cut(NodeNumber number, Duration duration) {
  stage.trace(Detail::kSteps, number, "is cut off for {} s", seconds(duration));
  cut_until_[number] = std::max(cut_until_[number], stage.now() + duration);
}

// ---- Shards ----

void Fleet::commit(Shard& shard, std::size_t through) {
  for (; shard.commits < through; ++shard.commits, shard.tail.pop_front()) {
    const auto& [slot, bytes] = shard.tail.front();
    const messaging::Change change = *decoded<messaging::Change>(bytes);
    shard.committed.apply(slot, change);
    if (const auto* const append = std::get_if<messaging::change::Append>(&change))
      judge.commit(slot * messaging::kLanes / kSlotCount, messaging::read_post(append->post), roster());
    const auto* const keep = std::get_if<messaging::change::Keep>(&change);
    if (keep != nullptr && !messaging::read_post(keep->post).is_loss())
      judge.message(messaging::read_post(keep->post).text).write_committed = true;
  }
}

void Fleet::fail_over(Shard& shard) {
  std::vector<NodeNumber> heirs;
  for (const auto& each : nodes_) {
    if (each->alive && !is_cut(each->number) && each->awake_since <= stage.now() &&
        (!is_primary(each->number) || each->number == shard.primary))
      heirs.push_back(each->number);
  }
  if (heirs.empty()) return stage.after(100ms, [this, &shard] { fail_over(shard); });
  shard.primary = stage.pick(heirs);
  epoch_ = epoch_.next();
  shard.record.epoch = epoch_;
  shard.record.tenure = Tenure(epoch_.value);
  shard.tail.resize(stage.random.below(shard.tail.size() + 1));
  shard.stopped = {};
  shard.alone = false;
  stage.trace(Detail::kSteps, shard.primary, "takes over shard {}", shard.record.id.value);
  tell_primary(shard);
  tell_all();
}

void Fleet::when_quiet(Shard& shard, const SlotSet& slots, Task change) {
  if (!shard.stopped.empty()) return;
  shard.stopped = slots;
  stage.after(stage.any_scale(25ms, 100ms), [=, this, &shard, tenure = shard.record.tenure] {
    if (shard.record.tenure != tenure) return;
    const auto is_stopped = [&](const Written& each) { return slots.contains(each.slot); };
    if (std::ranges::none_of(shard.tail, is_stopped)) change();
    shard.stopped = {};
  });
}

void Fleet::hand_over(Shard& shard) {
  when_quiet(shard, SlotSet::all(), [this, &shard] { fail_over(shard); });
}

void Fleet::move(Shard& source, Shard& target, const SlotSet& slots) {
  when_quiet(source, slots, [this, &source, &target, slots] {
    const auto is_ready = [&](const Shard& shard) {
      const Node& primary = node(shard.primary);
      return primary.alive && primary.awake_since < stage.now() && primary.tenure == shard.record.tenure;
    };
    if (!is_ready(source) || !is_ready(target) || !(slots - source.record.slots).empty()) return;
    stage.trace(Detail::kSteps, target.primary, "gets slots {} from n{}", slots.text(), source.primary);
    std::vector<Written> changes;
    const auto note = [&](Slot slot, const messaging::Change& change) {
      changes.push_back({slot, encoded(change)});
    };
    const auto apply_at = [&](Shard& shard) {
      for (const auto& [slot, change] : std::exchange(changes, {})) {
        shard.committed.apply(slot, *decoded<messaging::Change>(change));
        node(shard.primary).ledger.apply(slot, *decoded<messaging::Change>(change));
      }
    };
    source.committed.describe(slots, note);
    apply_at(target);
    source.record.slots = source.record.slots - slots;
    target.record.slots = target.record.slots | slots;
    source.record.epoch = target.record.epoch = epoch_ = epoch_.next();
    tell_primary(source);
    tell_primary(target);
    source.committed.describe_drop(slots, note);
    apply_at(source);
    tell_all();
  });
}

void Fleet::leave_alone(Shard& shard, Duration duration) {
  Node& primary = node(shard.primary);
  if (!primary.alive || primary.awake_since >= stage.now()) return;
  stage.trace(Detail::kSteps, shard.primary, "is left alone for {} s", seconds(duration));
  shard.alone = true;
  primary.run([&] { primary.abandon(); });
  stage.after(duration, [&shard] { shard.alone = false; });
}

void Fleet::tell_primary(Shard& shard) {
  Node& primary = node(shard.primary);
  primary.run([&shard, &primary] { primary.lead(shard.primary == primary.number ? &shard : nullptr); });
}

void Fleet::tell_all() {
  for (const auto& each : nodes_) tell(*each);
}

void Fleet::tell(Node& node) {
  stage.after(stage.any_scale(1ms, 200ms), [this, &node] {
    if (!node.alive) return;
    if (is_cut(node.number) || stage.now() < no_news_until_[node.number]) return tell(node);
    messaging::Exchange::Map map{.self = address_of(node.number), .spread = spread_};
    for (const Shard& shard : shards) {
      for (Lane lane = 0; lane < messaging::kLanes; ++lane) {
        if (shard.record.slots.contains(messaging::slot_of_hub(lane)))
          map.hubs[lane] = {address_of(shard.primary), shard.record.epoch};
      }
    }
    node.run([this, &node, map] {
      if (node.shard != nullptr && node.shard->record.tenure != node.tenure) node.lead(nullptr);
      node.exchange.follow_map(map, stage.now());
    });
  });
}

}  // namespace quorate::sim::messages
