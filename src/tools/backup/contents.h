// What a backup holds, found by loading it bit by bit into memory that is then thrown away. So nothing is
// deleted for the sake of a backup that is damaged or too large.
#pragma once

#include <map>

#include "storage/archive.h"
#include "tools/backup/backup.h"

namespace quorate::tools {

class BackupContents {
 public:
  // Throws std::runtime_error, naming the file, unless every one that holds some of `wanted` is sound.
  BackupContents(const BackupJob& job, const std::optional<SlotSet>& wanted);

  struct Part {
    storage::ArchivePart stored;
    std::map<std::string, std::string> library;  // The keys and values of its library slot.
  };

  const std::vector<Part>& parts() const { return parts_; }
  const SlotSet& slots() const { return slots_; }      // Those that were wanted, or else all that it holds.
  std::uint64_t bytes_in(const SlotSet& slots) const;  // Of memory.
  bool has_functions() const;
  // Entries that give scripts and functions to a shard with these slots. It gets every part's, and where
  // libraries clash, that of the part with most of its slots.
  std::string library_for(const SlotSet& slots) const;

 private:
  void load(const std::filesystem::path& folder, Part& part);

  std::vector<Part> parts_;
  SlotSet slots_;
  std::vector<std::int64_t> bytes_ = std::vector<std::int64_t>(kSlotCount);
};

}  // namespace quorate::tools
