#include "sim/following.h"

#include "base/testing.h"
#include "serving/feed_service.h"

namespace quorate::sim {
namespace {

// Port 1 stands for a name, which leads to its machine whatever address that has.
std::vector<Address> names_of_machines(const World& world) {
  std::vector<Address> names;
  for (const NodeNumber node : world.all()) names.push_back({std::to_string(node), 1});
  return names;
}

}  // namespace

Following::Following(World& world)
    : world_(world),
      random_(world.plan.seed),
      reader_({.seeds = names_of_machines(world), .gather = random_.below(2) * 50ms}, *this) {
  turn();
}

void Following::turn() {
  const Instant now = world_.stage.now();
  const bool leaves = random_.chance(0.002);
  for (const auto& [id, link] : std::map(links_)) {
    if (!leaves && read(id)) continue;
    close(id);
    reader_.link_closed(id, now);
  }
  if (!to_copy_.empty()) reader_.copy(std::exchange(to_copy_, {}));
  if (!leaves) reader_.tick(now);
  world_.stage.after(leaves ? Duration(random_.below(3000) * 1ms) : 5ms, [this] { turn(); });
}

bool Following::read(feed::LinkId id) {
  const auto link = links_.find(id);
  const auto service =
      link != links_.end() && link->second.process != nullptr && link->second.process->alive()
          ? link->second.service.lock()
          : nullptr;
  if (!service) return false;
  std::vector<feed::Frame> frames;
  for (auto steps = random_.below(64); service->step(frames, world_.stage.now()) && steps > 0;) --steps;
  for (const feed::Frame& frame : frames) reader_.received(id, encoded(frame), world_.stage.now());
  return !service->ended();
}

void Following::open(feed::LinkId id, const Address& node, const std::string& request) {
  Link& link = links_[id];
  for (const NodeNumber number : world_.all()) {
    if (node == Address{std::to_string(number), 1} || node.text() == world_.machine(number).address.text())
      link.process = world_.process(number);
  }
  if (link.process != nullptr)
    link.service = link.process->data().open_feed(decoded<feed::Request>(request).value());
}

void Following::close(feed::LinkId id) {
  const auto link = links_.extract(id);
  if (const auto service = link ? link.mapped().service.lock() : nullptr)
    link.mapped().process->data().close_feed(service);
}

void Following::take(const feed::Batch& batch) {
  if (batch.cursor) whole_ = whole_ | batch.slots;
  for (const feed::Run& run : batch.runs) {
    for (std::string_view rest = run.entries; const std::optional<Entry> entry = take_entry(rest);) {
      if (entry->whole == kDropLibrary) QUORATE_PROBE("sim: a feed followed a move");
      if (entry->slot == kLibrarySlot) continue;
      const Value before = lists_.read(entry->slot);
      lists_.apply(entry->whole);
      const Value after = lists_.read(entry->slot);
      if (!batch.cursor) continue;
      world_.stage.trace(Detail::kCommands, kNobody, "    the feed gives w{}, before offset {}", after.last,
                         batch.cursor->place.position.offset.value);
      const std::string detail = fmt::format("w{} in slot {}", after.last, entry->slot);
      if (after != before.plus(after.last) || after != world_.history.result_of(after.last))
        world_.stage.violate("a feed skips or repeats a write", detail);
      else if (run.time != feed_time(world_.history.time_of(after.last)))
        world_.stage.violate("a feed gives a write a wrong time", detail);
    }
  }
}

void Following::lost(const feed::Loss& loss) {
  world_.stage.trace(Detail::kSteps, kNobody, "the feed loses slots {}, since {}", loss.slots.text(),
                     loss.why);
  if (!(whole_ & loss.slots).empty()) QUORATE_PROBE("sim: a feed lost slots");
  for (const Slot slot : lists_.slots()) {
    if (whole_.contains(slot) && loss.slots.contains(slot)) given_up_.emplace_back(slot, lists_.read(slot));
  }
  std::string drop;
  lists_.describe_drop(loss.slots, drop);
  lists_.apply(drop);
  whole_ = whole_ - loss.slots;
  to_copy_ = to_copy_ | loss.slots;
}

void Following::demand_agreement(const std::vector<Slot>& slots) {
  const auto agrees = [&](Slot slot) {
    const cluster::Record* const owner = world_.records.owner(slot);
    Process* const primary = owner != nullptr ? world_.holder(owner->primary()) : nullptr;
    return primary != nullptr && primary->data().lists().read(slot) == lists_.read(slot);
  };
  const auto is_current = [since = feed_time(world_.stage.now())](const feed::Part& part) {
    return part.cursor && part.cursor->through > since;
  };
  const auto caught_up = [&] {
    return whole_ == SlotSet::all() && std::ranges::all_of(reader_.parts(), is_current) &&
           std::ranges::all_of(slots, agrees);
  };
  if (!world_.run_until(caught_up, 60s)) throw Violation{"a feed never catches up", ""};
  for (const auto& [slot, value] : given_up_) {
    if (!world_.history.has_accepted_loss() && !world_.history.agrees_with_answers(slot, value))
      world_.stage.violate("a feed shows a write that was dropped",
                           fmt::format("w{} in slot {}", value.last, slot));
  }
}

}  // namespace quorate::sim
