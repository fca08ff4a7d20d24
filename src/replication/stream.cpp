#include "replication/stream.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "base/entry.h"

namespace quorate::replication {
namespace {

// By halves, since each union copies both sides.
SlotSet set_of(std::span<const Slot> slots) {
  if (slots.empty()) return {};
  if (slots.back() - slots.front() + 1U == slots.size()) return {slots.front(), slots.back()};
  return set_of(slots.first(slots.size() / 2)) | set_of(slots.subspan(slots.size() / 2));
}

}  // namespace

Stream::Stream(const Options& options, Dataset& data)
    : dataset(data), backlog(options.frame_bytes), spare_bytes_(options.idle_backlog_bytes) {}

bool Stream::apply_through(Offset limit) {
  limit = std::min(limit, end());
  std::string scratch;
  while (applied < limit) {
    std::string_view entries = backlog.entries(applied, limit, scratch);
    if (entries.empty()) break;
    if (!dataset.apply(entries)) return false;
    while (const std::optional<Entry> entry = take_entry(entries)) {
      note_given_up(*entry, given_up_);
      if (const auto mark = entry->is_mark() ? feed::mark_in(*entry) : std::nullopt)
        marks.note(*mark, applied);
      applied = applied + entry->whole.size();
    }
  }
  return true;
}

void Stream::note_given_up(const Entry& entry, GivenUp& given_up) {
  if (entry.slot < kSlotCount) given_up[entry.slot] = entry.effects.empty();
}

std::string Stream::describe_purge(const SlotSet& kept, const SlotSet& lost) const {
  std::string entries;
  dataset.describe_drop(SlotSet::all() - kept, entries);
  std::set<Slot> marked;
  (lost - kept).for_each([&](Slot slot) { marked.insert(slot); });
  for (std::string_view rest = entries; const std::optional<Entry> entry = take_entry(rest);) {
    if (entry->slot < kSlotCount && !kept.contains(entry->slot)) marked.insert(entry->slot);
  }
  for (const Slot slot : marked) end_entry(entries, begin_entry(entries, slot));
  return entries;
}

Holding Stream::holding() const {
  struct Use {
    std::string_view drop;  // The entry that would empty it.
    bool has_keys = true;
  };
  std::map<Slot, Use> uses;
  GivenUp given_up = given_up_;
  std::string drops, scratch;
  dataset.describe_drop(SlotSet::all(), drops);
  for (std::string_view rest = drops; const std::optional<Entry> entry = take_entry(rest);)
    uses.try_emplace(entry->slot, Use{entry->whole});
  for (Offset at = applied; at < end();) {
    std::string_view rest = backlog.entries(at, end(), scratch);
    if (rest.empty()) break;
    at = at + rest.size();
    while (const std::optional<Entry> entry = take_entry(rest)) {
      note_given_up(*entry, given_up);
      Use& use = uses[entry->slot];
      use.has_keys = entry->whole != use.drop && !entry->effects.empty();
    }
  }
  std::vector<Slot> slots, marked;
  for (const auto& [slot, use] : uses) {
    if (use.has_keys && slot < kSlotCount) slots.push_back(slot);
  }
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (given_up[slot]) marked.push_back(slot);
  }
  return {Holding::State::kAtRest, shard, position(), set_of(slots), set_of(marked)};
}

void Stream::trim(Offset needed) {
  const Offset spare{commit.value - std::min<std::uint64_t>(commit.value, spare_bytes_)};
  backlog.trim(std::min({needed, applied, spare}));
}

void Stream::clear(Offset at) {
  dataset.clear();
  given_up_.reset();
  marks = {};
  shard.reset();
  history = {};
  backlog.restart(at);
  applied = at;
  commit = {};
}

}  // namespace quorate::replication
