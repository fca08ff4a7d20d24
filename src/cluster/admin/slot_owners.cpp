#include "cluster/admin/slot_owners.h"

#include <functional>

#include "cluster/state/dead_shards.h"

namespace quorate::cluster {
namespace {

struct Shard {
  Record* record;
  bool running = false;         // A copy of it still leads or follows, so its record is up to date.
  bool survives = false;        // Some node has some of its data.
  std::optional<SlotSet> keys;  // Of its furthest in-sync survivor, unless it is running.
  SlotSet given_up;             // By that survivor's log.
  SlotSet due;                  // The slots that may have been on their way to it.
  SlotSet owned;
};
using Shards = std::map<ShardId, Shard>;

Shard survey(Record& record, const Goal& goal, const Holdings& holdings) {
  Shard shard{&record};
  Position furthest;
  for (const auto& [node, holding] : holdings) {
    if (holding.shard != record.shard()) continue;
    shard.survives = true;
    shard.running |= holding.state == replication::Holding::State::kChanging;
    if (!holding.has_data_of(record.shard()) || !record.find(node) || holding.position < furthest) continue;
    furthest = holding.position;
    shard.keys = holding.keys;
    shard.given_up = holding.given_up;
  }
  if (shard.running) shard.keys.reset();
  const auto share = std::ranges::find(goal.shares, record.shard(), &Goal::Share::shard);
  if (share != goal.shares.end()) shard.due = share->slots;
  if (record.incoming) shard.due = shard.due | record.incoming->slots;
  return shard;
}

// A range that its source gave up is the target's, unless nothing is left of that, and the source has it
// still.
Shard& heir_of(Shard& source, Shards& shards, const Map& map) {
  const Move& move = *source.record->outgoing;
  const auto target = shards.find(move.peer);
  if (target == shards.end()) return source;
  const bool drop_is_news = map.epoch(source.record->shard()) < source.record->epoch;
  const bool unpurged = source.keys ? !(*source.keys & move.slots).empty() : source.running && drop_is_news;
  return unpurged && !target->second.survives ? source : target->second;
}

// Of two records that name a slot, the later is right (S15). Returns the slots that none names.
SlotSet follow_records(Shards& shards, const Map& map) {
  std::vector<Shard*> latest_first;
  for (auto& [id, shard] : shards) latest_first.push_back(&shard);
  std::ranges::sort(latest_first, std::greater{}, [](const Shard* shard) { return shard->record->epoch; });
  SlotSet unowned = SlotSet::all();
  const auto give = [&](Shard& to, const SlotSet& slots) {
    to.owned = to.owned | (slots & unowned);
    unowned = unowned - slots;
  };
  for (Shard* shard : latest_first) {
    give(*shard, shard->record->slots);
    const std::optional<Move>& move = shard->record->outgoing;
    if (move && move->dropped) give(heir_of(*shard, shards, map), move->slots);
  }
  return unowned;
}

// That the source has no keys in a slot shows nothing, since clients may have deleted them.
void follow_log(Shard& source, Shard& target) {
  if (!source.keys) return;
  const SlotSet moved = source.given_up & source.owned & target.due;
  source.owned = source.owned - moved;
  target.owned = target.owned | moved;
}

void share_out(SlotSet unowned, Shards& shards) {
  const auto give = [&](auto claim) {
    for (auto& [id, shard] : shards) {
      const SlotSet slots = unowned & claim(shard);
      shard.owned = shard.owned | slots;
      unowned = unowned - slots;
    }
  };
  give([](const Shard& shard) { return shard.keys.value_or(SlotSet()); });
  give([](const Shard& shard) { return shard.due; });
  give([](const Shard&) { return SlotSet::all(); });
}

// Its next primary will purge them. It may have served them, unless their owner runs and knows better.
SlotSet strays_of(const Shard& target, const Shards& shards) {
  SlotSet strays = (target.keys.value_or(SlotSet()) & target.due) - target.owned;
  for (const auto& [id, shard] : shards) {
    if (shard.running && !strays.empty()) strays = strays - shard.owned;
  }
  return strays;
}

}  // namespace

bool settle_slots(std::map<ShardId, Record>& records, const Map& map, const Holdings& holdings,
                  std::uint64_t ballot_number) {
  Shards shards;
  for (auto& [id, record] : records) {
    if (!record.retired()) shards.emplace(id, survey(record, map.goal(), holdings));
  }
  share_out(follow_records(shards, map), shards);
  for (auto& [id, target] : shards) {
    if (strays_of(target, shards).empty()) continue;
    for (auto& [other, source] : shards) {
      if (other != id) follow_log(source, target);
    }
  }

  bool in_question = false;
  for (auto& [id, record] : records) record.epoch = make_epoch(ballot_number, id);
  for (auto& [id, shard] : shards) {
    Record& record = *shard.record;
    const SlotSet strays = strays_of(shard, shards);
    in_question |= record.slots != shard.owned || record.outgoing || record.incoming || !strays.empty();
    if (!strays.empty()) add_revival(record, {Tenure(record.epoch.value), Position(), strays});
    if (!(shard.owned - record.slots).empty()) record.added = record.epoch;
    record.slots = shard.owned;
    record.outgoing.reset();
    record.incoming.reset();
  }
  return in_question;
}

}  // namespace quorate::cluster
