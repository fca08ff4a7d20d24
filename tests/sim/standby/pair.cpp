#include "sim/standby/pair.h"

#include "base/check.h"
#include "keyspace/strings.h"

namespace quorate::standby {

Pair::Pair(Mirror::Limits limits) : limits_(limits) {
  QUORATE_CHECK(take({Step::Kind::kJoin}));
  restart();
  QUORATE_CHECK(serve_copies());
}

feed::Batch Pair::write(std::string_view key, std::string_view value) {
  source.begin(key_slot(key), 0);
  keyspace::set_string(source, key, value);
  const std::string entries(source.end());
  cursor.place.position.offset.value += entries.size();
  return {SlotSet::all(), {{0, entries}}, cursor};
}

std::vector<feed::Batch> Pair::copy_of(const SlotSet& slots) {
  std::vector<feed::Batch> batches;
  const auto snapshot = source.snapshot(slots);
  for (bool done = false; !done;) {
    std::string piece;
    done = snapshot->next(piece, 100) == replication::SnapshotCursor::Step::kDone;
    batches.push_back({slots, {{0, piece}}});
  }
  batches.push_back({slots, {}, cursor});
  return batches;
}

Mirror::Taken Pair::deliver(const feed::Batch& batch) {
  const Mirror::Taken taken = mirror->take(batch, {});
  end.value += mirror->close_group({}).size();
  mirror->written(end);
  return taken;
}

bool Pair::serve_copies(const std::function<void()>& look) {
  for (unsigned round = 0; round < 2 * kSlotCount && mirror->needs_copies(); ++round) {
    for (const SlotSet& slots : mirror->begin_copies()) {
      const bool is_whole = std::ranges::all_of(copy_of(slots), [&](const feed::Batch& batch) {
        const Mirror::Taken taken = deliver(batch);
        look();
        return taken == Mirror::Taken::kWell;
      });
      if (!is_whole) mirror->lost(slots);
    }
  }
  return !mirror->needs_copies();
}

void Pair::restart() { mirror.emplace(standby, kStandbySide, SlotSet::all(), limits_); }

bool Pair::take(Step step) {
  step.own = kStandbySide, step.peer = kSourceSide;
  bool taken = true;
  Pairings pairings = standby.pairings();
  pairings.change(SlotSet::all(),
                  [&](Pairing& slot) { taken &= take_step(slot, step, {.is_empty = true}).empty(); });
  std::string entries;
  keyspace::describe(pairings, entries);
  return taken && standby.apply(entries);
}

}  // namespace quorate::standby
