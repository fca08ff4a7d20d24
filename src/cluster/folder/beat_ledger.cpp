#include "cluster/folder/beat_ledger.h"

#include <tuple>

#include "base/random.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kOutsideKeepers = 6;

}  // namespace

std::vector<NodeId> beat_keepers(const LocalMap& map) {
  const NodeEntry& self = map.self();
  const Record* record = map.home_record();
  const std::uint64_t own_key = key_of(map.id);
  std::vector<NodeId> keepers;
  std::vector<std::tuple<bool, bool, std::uint64_t, const NodeEntry*>> outsiders;
  for (const NodeEntry& entry : map.nodes() | std::views::drop(1)) {
    if ((record && record->find(entry.id)) || (map.home && entry.shard == map.home)) {
      keepers.push_back(entry.id);
    } else {
      outsiders.emplace_back(entry.rack == self.rack, entry.host == self.host,
                             Random(own_key + 3 * key_of(entry.id))(), &entry);
    }
  }
  // A failed node keeps its place, since it may return with beats, and a live one is added for it.
  const auto ranked =
      outsiders.begin() + std::min<std::ptrdiff_t>(std::ssize(outsiders), 3 * kOutsideKeepers);
  std::ranges::partial_sort(outsiders, ranked);
  std::size_t live = 0;
  for (auto each = outsiders.begin(); each != ranked && live < kOutsideKeepers; ++each) {
    const NodeEntry* entry = std::get<const NodeEntry*>(*each);
    keepers.push_back(entry->id);
    live += entry->alive();
  }
  return keepers;
}

void BeatLedger::restore(const std::vector<KeptBeat>& kept) {
  for (const KeptBeat& beat : kept) kept_[beat.node] = beat;
}

void BeatLedger::on(const Sender& from, const Beat& beat) {
  const auto found = kept_.find(from.node);
  const KeptBeat known = found == kept_.end() ? KeptBeat() : found->second;
  const bool later = beat.count > known.count;
  // A run that did without this keeper may have counted past a beat that its folder lacks.
  if (beat.asks || (known.count != 0 && known.run != from.run))
    outbox_.reply(from, LastBeat{from.run, known.run, known.count, known.committed});
  if (beat.asks || !later) return;
  kept_[from.node] = {from.node, from.run, beat.count, beat.committed};
  unsaved_ = true;
}

std::vector<KeptBeat> BeatLedger::take_for_save() {
  unsaved_ = false;
  std::erase_if(kept_, [this](const auto& each) {
    const NodeEntry* entry = map_.node(each.first);
    return entry && entry->forgotten();
  });
  const auto beats = kept_ | std::views::values;
  return {beats.begin(), beats.end()};
}

}  // namespace quorate::cluster
