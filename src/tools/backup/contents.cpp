#include "tools/backup/contents.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/entry.h"
#include "client/fan_out.h"
#include "keyspace/library.h"
#include "keyspace/strings.h"

namespace quorate::tools {
namespace {

using keyspace::Keyspace;

// Each thread forgets what it has loaded at this size. A key that is overwritten later then counts twice.
constexpr std::size_t kScratchBytes = 64 << 20;

constexpr auto kLibrary = static_cast<char>(keyspace::LibraryKey::kLibrary);
constexpr auto kFunction = static_cast<char>(keyspace::LibraryKey::kFunction);
constexpr auto kDeletedLibrary = static_cast<char>(keyspace::LibraryKey::kDeleted);

std::int64_t settled_bytes(Keyspace& scratch) {
  while (scratch.free_step()) {
  }
  return static_cast<std::int64_t>(Keyspace::used_bytes());
}

// Removes the leading entries that are for one slot.
std::optional<Entry> take_run(std::string_view& entries) {
  std::optional<Entry> run = take_entry(entries);
  for (std::string_view rest = entries; run;) {
    const std::optional<Entry> next = take_entry(rest);
    if (!next || next->slot != run->slot) break;
    run->whole = {run->whole.begin(), next->whole.end()};
    entries = rest;
  }
  return run;
}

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

BackupContents::BackupContents(const BackupJob& job, const std::optional<SlotSet>& wanted) {
  for (storage::ArchivePart& part : storage::read_manifest(job.folder)) {
    const SlotSet used = part.slots & wanted.value_or(SlotSet::all());
    if (!(used & slots_).empty())
      throw std::runtime_error(fmt::format("{} holds slots {} twice", job.folder.string(), used.text()));
    slots_ = slots_ | used;
    if (!used.empty()) parts_.push_back({std::move(part)});
  }
  if (wanted && slots_ != *wanted) {
    throw std::runtime_error(
        fmt::format("{} does not hold slots {}", job.folder.string(), (*wanted - slots_).text()));
  }
  client::fan_out(
      parts_.size(), [&](std::size_t index) { load(job.folder, parts_[index]); }, job.parallel);
}

void BackupContents::load(const std::filesystem::path& folder, Part& part) {
  Keyspace scratch;
  std::int64_t used = settled_bytes(scratch);
  std::size_t floor = Keyspace::used_bytes();
  storage::read_part(folder, part.stored, [&](std::string_view entries) {
    while (!entries.empty()) {
      const std::optional<Entry> run = take_run(entries);
      if (!run || !scratch.apply(run->whole))
        throw std::runtime_error((folder / part.stored.file).string() + " holds malformed entries");
      const std::int64_t before = std::exchange(used, settled_bytes(scratch));
      if (part.stored.slots.contains(run->slot)) bytes_[run->slot] += used - before;
    }
    if (Keyspace::used_bytes() < floor + kScratchBytes) return;
    for (Slot slot = 0; slot < kSlotCount; ++slot) scratch.store().drop(slot);
    used = settled_bytes(scratch);
    floor = Keyspace::used_bytes();
  });
  std::uint64_t cursor = 0;
  do {
    cursor = scratch.scan_slot(kLibrarySlot, cursor, [&](const keyspace::Item& item) {
      if (item.type() == keyspace::Type::kString)
        part.library.emplace(item.key(), keyspace::string_value(item));
    });
  } while (cursor != 0);
}

std::uint64_t BackupContents::bytes_in(const SlotSet& slots) const {
  std::uint64_t bytes = 0;
  slots.for_each([&](Slot slot) { bytes += std::max<std::int64_t>(bytes_[slot], 0); });
  return bytes;
}

bool BackupContents::has_functions() const {
  return std::ranges::any_of(parts_, [](const Part& part) {
    return std::ranges::any_of(part.library,
                               [](const auto& item) { return item.first.starts_with(kLibrary); });
  });
}

std::string BackupContents::library_for(const SlotSet& slots) const {
  std::multimap<std::size_t, const Part*, std::greater<>> nearest;
  for (const Part& part : parts_) nearest.emplace((part.stored.slots & slots).size(), &part);
  std::map<std::string, std::string> chosen;
  for (const auto& [shared, part] : nearest) merge_library(part->library, chosen);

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
