#include "tools/backup/saved_part.h"

#include <algorithm>
#include <list>
#include <set>

#include "base/entry.h"
#include "keyspace/strings.h"
#include "tools/backup/held_files.h"

namespace quorate::tools {

using keyspace::Keyspace;

namespace {

// The library that serves each slot. Slots share one for as long as they have had the same changes.
class SlotLibraries {
 public:
  explicit SlotLibraries(const SlotSet& slots) { groups_.emplace_back().slots = slots; }

  bool apply(std::string_view entry, const SlotSet& served) {
    if (entry == kGroupOpening || entry == kGroupClosing) return true;
    for (Group& group : groups_) {
      const SlotSet others = group.slots - served;
      if (others == group.slots) continue;
      if (!others.empty()) {
        group.slots = group.slots - others;
        groups_.emplace_front().slots = others;
        groups_.front().keys.apply(replication::describe_library(group.keys));
      }
      if (!group.keys.apply(entry)) return false;
    }
    return true;
  }

  std::vector<std::pair<SlotSet, SavedPart::Library>> all() const {
    std::vector<std::pair<SlotSet, SavedPart::Library>> libraries;
    for (const Group& group : groups_) {
      SavedPart::Library& library = libraries.emplace_back(group.slots, SavedPart::Library()).second;
      for_each_item(group.keys, kLibrarySlot, [&](const keyspace::Item& item) {
        if (item.type() == keyspace::Type::kString) library.emplace(item.key(), keyspace::string_value(item));
      });
    }
    return libraries;
  }

 private:
  struct Group {
    SlotSet slots;
    Keyspace keys{1};
  };

  std::list<Group> groups_;
};

}  // namespace

std::uint64_t settled_bytes(Keyspace& scratch) {
  while (scratch.free_step()) {
  }
  return Keyspace::used_bytes();
}

void for_each_item(const Keyspace& scratch, Slot slot, const Keyspace::Visit& visit) {
  std::uint64_t cursor = 0;
  do {
    cursor = scratch.scan_slot(slot, cursor, visit);
  } while (cursor != 0);
}

EntrySource EntrySource::of_file(const std::filesystem::path& folder, const storage::ArchivePart& stored) {
  const auto read = [=, held = std::make_shared<HeldFiles>()](Visit visit) {
    storage::read_part(held->read(folder / stored.file), folder, stored,
                       [&](std::string_view entries) { visit(entries, stored.slots); });
  };
  return {folder / stored.file, stored.slots, stored.bytes, read};
}

SavedPart::SavedPart(EntrySource source) : source_(std::move(source)) {
  std::vector<std::uint64_t> last(kLibrarySlot + 1);
  std::uint64_t block = 0;
  SlotLibraries libraries(slots());
  source_.read([&](std::string_view entries, const SlotSet& served) {
    for (++block; !entries.empty();) {
      const std::optional<Entry> entry = take_entry(entries);
      if (!entry || entry->slot > kLibrarySlot ||
          (entry->slot == kLibrarySlot && !libraries.apply(entry->whole, served)))
        throw std::runtime_error(name() + " holds malformed entries");
      last[entry->slot] = block;
    }
  });
  libraries_ = libraries.all();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (last[slot] != 0) last_blocks_.emplace(slot, last[slot]);
  }
}

std::optional<Slot> SavedPart::unlisted_slot() const {
  for (const auto& [slot, block] : last_blocks_) {
    if (!slots().contains(slot)) return slot;
  }
  return std::nullopt;
}

std::vector<SlotSet> SavedPart::split(const SlotSet& slots, std::size_t most) const {
  constexpr std::uint64_t kBytesWorthAThread = 4 << 20;
  std::vector<Slot> used;
  for (const auto& [slot, block] : last_blocks_) {
    if (slots.contains(slot)) used.push_back(slot);
  }
  const std::size_t count = std::min({most, used.size(), source_.bytes / kBytesWorthAThread});
  std::vector<SlotSet> runs{slots};
  for (std::size_t run = 1; run < count; ++run) {
    const SlotSet rest = slots & SlotSet(used[run * used.size() / count], kSlotCount - 1);
    runs.back() = runs.back() - rest;
    runs.push_back(rest);
  }
  return runs;
}

void SavedPart::apply(Keyspace& scratch, std::string_view entries, const std::vector<bool>& held) const {
  const auto apply_run = [&](const char* from, const char* to) {
    if (from != to && !scratch.apply({from, to}))
      throw std::runtime_error(name() + " holds malformed entries");
  };
  const char* run = entries.data();
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (!held.at(entry->slot)) apply_run(std::exchange(run, entries.data()), entry->whole.data());
  }
  apply_run(run, entries.data());
}

void SavedPart::replay(const SlotSet& slots, std::uint64_t memory, Visit visit) const {
  std::set<Slot> left;
  for (const auto& [slot, block] : last_blocks_) {
    if (slots.contains(slot)) left.insert(slot);
  }
  while (!left.empty()) {
    Keyspace scratch;
    const std::uint64_t limit = Keyspace::used_bytes() + memory;
    std::set<Slot> open = std::exchange(left, {});
    std::vector<bool> held(kLibrarySlot + 1);
    std::multimap<std::uint64_t, Slot> ending;
    for (const Slot slot : open) {
      held[slot] = true;
      ending.emplace(last_blocks_.at(slot), slot);
    }
    const auto close = [&](Slot slot) {
      scratch.store().drop(slot);
      held[slot] = false;
      open.erase(slot);
    };
    std::uint64_t block = 0;
    source_.read([&](std::string_view entries, const SlotSet&) {
      apply(scratch, entries, held);
      for (auto [next, end] = ending.equal_range(++block); next != end; ++next) {
        if (!held[next->second]) continue;
        visit(scratch, next->second);
        close(next->second);
      }
      while (settled_bytes(scratch) > limit && open.size() > 1) close(*left.insert(*open.rbegin()).first);
    });
  }
}

}  // namespace quorate::tools
