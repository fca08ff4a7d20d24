#include "tools/backup/contents.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "client/fan_out.h"
#include "commands/arguments.h"
#include "keyspace/holds.h"
#include "keyspace/library.h"
#include "keyspace/pairing.h"
#include "keyspace/snapshot.h"
#include "os/processors.h"
#include "tools/backup/moment.h"

namespace quorate::tools {
namespace {

using keyspace::Keyspace;

// The share of the machine's memory that all threads together may fill with scratch keys.
constexpr std::uint64_t kScratchShare = 8;
constexpr std::size_t kMostThreadsForAPart = 8;
constexpr std::size_t kPieceOfValueBytes = 64 << 10;

constexpr auto kLibrary = static_cast<char>(keyspace::LibraryKey::kLibrary);
constexpr auto kFunction = static_cast<char>(keyspace::LibraryKey::kFunction);
constexpr auto kDeletedLibrary = static_cast<char>(keyspace::LibraryKey::kDeleted);

// Adds what `chosen` lacks. A library comes with all of its functions, or not at all.
void merge_library(const std::map<std::string, std::string>& offered,
                   std::map<std::string, std::string>& chosen) {
  const auto owner = [](const std::string& key, const std::string& value) {
    return key.starts_with(kFunction)         ? kLibrary + value
           : key.starts_with(kDeletedLibrary) ? kLibrary + key.substr(1)
                                              : key;
  };
  std::set<std::string> clashing;
  for (const auto& [key, value] : chosen) clashing.insert(owner(key, value));
  for (const auto& [key, value] : offered) {
    if (chosen.contains(key)) clashing.insert(owner(key, value));
  }
  for (const auto& [key, value] : offered) {
    if (!clashing.contains(owner(key, value))) chosen.emplace(key, value);
  }
}

}  // namespace

std::vector<EntrySource> BackupContents::find_sources(const std::filesystem::path& folder) {
  if (ShareFolder::all_in(folder).empty()) {
    std::vector<EntrySource> sources;
    for (const storage::ArchivePart& part : storage::read_manifest(folder))
      sources.push_back(EntrySource::of_file(folder, part));
    if (selection_.until)
      throw std::runtime_error(
          folder.string() +
          " was saved without --follow, so it does not cover any time that --until could name");
    return sources;
  }
  // A share that is missing must not pass for one that was not wanted.
  if (!selection_.slots) selection_.slots = SlotSet::all();
  const FollowedBackup backup(folder, *selection_.slots);
  const Millis time = selection_.until ? *selection_.until : backup.latest();
  moment_ = fmt::format("{}\nThe restore returns to {}\n", backup.describe(), shown_time(time));
  if (selection_.until) shortfall_ = std::make_shared<Shortfall>();
  return backup.sources_at(time, shortfall_);
}

BackupContents::BackupContents(const BackupJob& job, Selection selection, keyspace::UnixMillis now)
    : selection_(std::move(selection)), now_(now) {
  const std::optional<SlotSet>& wanted = selection_.slots;
  std::vector<EntrySource> needed;
  for (EntrySource& part : find_sources(job.folder)) {
    const SlotSet used = part.slots & wanted.value_or(SlotSet::all());
    if (!(used & slots_).empty())
      throw std::runtime_error(fmt::format("{} holds slots {} twice", job.folder.string(), used.text()));
    slots_ = slots_ | used;
    if (!used.empty()) needed.push_back(std::move(part));
  }
  if (wanted && slots_ != *wanted) {
    throw std::runtime_error(
        fmt::format("{} does not hold slots {}", job.folder.string(), (*wanted - slots_).text()));
  }
  const auto machine = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  const std::size_t at_once = std::clamp<std::size_t>(needed.size(), 1, job.parallel);
  memory_per_part_ = machine / kScratchShare / at_once;
  std::uint64_t total = 1, largest = 1;
  for (const EntrySource& part : needed) total += part.bytes, largest = std::max(largest, part.bytes);
  const std::size_t busy = std::min(at_once, (total + largest / 2) / largest);  // Small parts soon end.
  threads_per_part_ = std::clamp<std::size_t>(os::usable_processors() / busy, 1, kMostThreadsForAPart);

  std::vector<std::optional<Part>> parts(needed.size());
  const auto examine = [&](std::size_t index) {
    Part& part = parts[index].emplace(Part{SavedPart(needed[index])});
    if (const std::optional<Slot> slot = part.saved.unlisted_slot(); slot && !wanted) {
      throw std::runtime_error(fmt::format(
          "{} has keys of slot {}, which {} does not list, so that may be damaged. To restore only "
          "what it lists, give --slots {:.200}",
          part.saved.name(), *slot, storage::kManifestName, slots_.text()));
    }
    measure(part);
  };
  client::fan_out(parts.size(), examine, job.parallel);
  for (std::optional<Part>& part : parts) parts_.push_back(std::move(*part));
  if (shortfall_) moment_ += shortfall_->describe() + "\n";
  if (!moment_.empty()) check_roles();
}

// A feed vouches only for its own cluster's changes, and a standby may have been far behind its source.
void BackupContents::check_roles() {
  SlotSet partial, behind;
  for (const Part& part : parts_) {
    for (const auto& [served, library] : part.saved.libraries()) {
      const auto table = library.find(std::string(keyspace::kPairingsKey));
      if (table == library.end()) continue;
      for (const auto& [slots, pairing] : keyspace::pairings_from(table->second).of(served & slots_)) {
        if (pairing.is_partial()) partial = partial | slots;
        if (!pairing.is_source()) behind = behind | slots;
      }
    }
  }
  if (!partial.empty()) {
    throw std::runtime_error(fmt::format(
        "at that time slots {:.200} were a standby's, and only partly copied, so nothing was changed",
        partial.text()));
  }
  if (behind.empty()) return;
  const std::string news = fmt::format(
      "slots {:.200} were a standby's at that time, and may lack writes that their source had acknowledged",
      behind.text());
  if (selection_.until && !forced())
    throw std::runtime_error(news + ". Nothing was changed. To restore what the standby had, give --force");
  moment_ += fmt::format("But {}\n", news);
}

void BackupContents::measure(Part& part) {
  const SlotSet slots = part.saved.slots() & slots_;
  const auto weigh = [&](Keyspace& scratch, Slot slot) {
    expired_keys_ += drop_unwanted(scratch, slot);
    if (pattern()) {
      for_each_item(scratch, slot, [&](const keyspace::Item& item) { keys_[slot].emplace_back(item.key()); });
      std::ranges::sort(keys_[slot]);
    }
    const std::uint64_t before = settled_bytes(scratch);
    scratch.store().drop(slot);
    bytes_[slot] = before - std::min(before, settled_bytes(scratch));
  };
  part.shares = part.saved.split(slots, threads_per_part_);
  client::fan_out(part.shares.size(), [&](std::size_t share) {
    part.saved.replay(part.shares[share], memory_per_part_ / part.shares.size(), weigh);
  });
  for (const auto& [served, library] : part.saved.libraries()) {
    const auto mark = library.find(std::string(keyspace::Holds::kKey));
    for (const keyspace::Holds holds(mark != library.end() ? mark->second : "");
         const keyspace::Hold& hold : holds.all()) {
      const SlotSet partial = hold.slots & served & slots;
      if (partial.empty()) continue;
      throw std::runtime_error(
          fmt::format("{} holds only part of slots {:.200}, which were being {}", part.saved.name(),
                      partial.text(), hold.kind == keyspace::Hold::Kind::kRestore ? "restored" : "migrated"));
    }
  }
}

std::size_t BackupContents::drop_unwanted(Keyspace& scratch, Slot slot) const {
  std::vector<std::string> others, due;
  for_each_item(scratch, slot, [&](const keyspace::Item& item) {
    if (pattern() && !commands::glob_match(*pattern(), item.key())) {
      others.emplace_back(item.key());
    } else if (item.next_deadline() != keyspace::kNoDeadline && item.next_deadline() < now_) {
      due.emplace_back(item.key());
    }
  });
  for (const std::string& key : others) {
    keyspace::Handle handle = scratch.store().locate(slot, key);
    scratch.store().erase(handle);
  }
  return std::ranges::count_if(due, [&](const std::string& key) {
    scratch.begin(slot, now_);
    const bool gone = scratch.find(key) == nullptr;
    scratch.end();
    return gone;
  });
}

void BackupContents::describe(const Part& part, const SlotSet& slots,
                              absl::FunctionRef<void(Slot, std::string_view, bool)> visit) const {
  std::string entries;
  keyspace::EntryWriter out(entries);
  const auto pass_on = [&](Slot slot, bool ends_key) {
    out.close();
    visit(slot, entries, ends_key);
    entries.clear();
  };
  part.saved.replay(part.saved.slots() & slots, memory_per_part_ / part.shares.size(),
                    [&](Keyspace& scratch, Slot slot) {
                      drop_unwanted(scratch, slot);
                      for_each_item(scratch, slot, [&](const keyspace::Item& item) {
                        const keyspace::Recorder key(out, slot, item.key());
                        keyspace::describe(item, key);
                        if (item.boxed()) {
                          for (const auto walk = item.object().walk(); !walk->next(key, kPieceOfValueBytes);)
                            pass_on(slot, false);
                        }
                        pass_on(slot, true);
                      });
                    });
}

std::uint64_t BackupContents::bytes_in(const SlotSet& slots) const {
  std::uint64_t bytes = 0;
  slots.for_each([&](Slot slot) { bytes += bytes_[slot]; });
  return bytes;
}

bool BackupContents::has_functions() const {
  return std::ranges::any_of(parts_, [](const Part& part) {
    return std::ranges::any_of(part.saved.libraries() | std::views::values | std::views::join,
                               [](const auto& item) { return item.first.starts_with(kLibrary); });
  });
}

std::string BackupContents::library_for(const SlotSet& slots) const {
  std::multimap<std::size_t, const SavedPart::Library*, std::greater<>> nearest;
  for (const Part& part : parts_) {
    for (const auto& [served, library] : part.saved.libraries())
      nearest.emplace((served & slots).size(), &library);
  }
  std::map<std::string, std::string> chosen;
  for (const auto& [shared, library] : nearest) merge_library(*library, chosen);
  std::erase_if(chosen, [](const auto& item) { return keyspace::is_shards_own(item.first); });

  std::string entries;
  keyspace::EntryWriter writer(entries);
  for (const auto& [key, value] : chosen) {
    ByteWriter operands = writer.add(kLibrarySlot, key, keyspace::kPutString);
    operands.varint(keyspace::kNoDeadline);
    operands.string(value);
    writer.close();
  }
  return entries;
}

}  // namespace quorate::tools
