#include "replication/stream.h"

#include <algorithm>
#include <map>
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
    const std::string_view entries = backlog.entries(applied, limit, scratch);
    if (entries.empty()) break;
    if (!dataset.apply(entries)) return false;
    applied = applied + entries.size();
  }
  return true;
}

SlotSet Stream::slots_with_keys() const {
  struct Use {
    std::string_view drop;  // The entry that would empty it.
    bool has_keys = true;
  };
  std::map<Slot, Use> uses;
  std::string drops, scratch;
  dataset.describe_drop(SlotSet::all(), drops);
  for (std::string_view rest = drops; const std::optional<Entry> entry = take_entry(rest);)
    uses.try_emplace(entry->slot, Use{entry->whole});
  for (Offset at = applied; at < end();) {
    std::string_view rest = backlog.entries(at, end(), scratch);
    if (rest.empty()) break;
    at = at + rest.size();
    while (const std::optional<Entry> entry = take_entry(rest)) {
      Use& use = uses[entry->slot];
      use.has_keys = entry->whole != use.drop;
    }
  }
  std::vector<Slot> slots;
  for (const auto& [slot, use] : uses) {
    if (use.has_keys && slot < kSlotCount) slots.push_back(slot);
  }
  return set_of(slots);
}

void Stream::trim(Offset needed) {
  const Offset spare{commit.value - std::min<std::uint64_t>(commit.value, spare_bytes_)};
  backlog.trim(std::min({needed, applied, spare}));
}

void Stream::clear(Offset at) {
  dataset.clear();
  shard.reset();
  history = {};
  backlog.restart(at);
  applied = at;
  commit = {};
}

}  // namespace quorate::replication
