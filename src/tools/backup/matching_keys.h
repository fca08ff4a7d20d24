// The keys of a live cluster that match a restore's pattern, beside those that the backup has.
#pragma once

#include "tools/backup/contents.h"
#include "tools/backup/importer.h"

namespace quorate::tools {

struct KeyCounts {
  std::uint64_t added = 0;
  std::uint64_t overwritten = 0;
  std::uint64_t deleted = 0;
};

// Threads may use it at once for different slots.
class MatchingKeys {
 public:
  explicit MatchingKeys(const BackupContents& contents) : contents_(contents) {}

  // Lists the keys of those slots afresh.
  KeyCounts survey(KnownPrimary& primary, const client::Access& access, const SlotSet& slots);
  // Gives an entry that deletes each of the slot's keys that the backup lacks, and forgets those keys.
  void take_deletions(Slot slot, absl::FunctionRef<void(std::string_view entry)> visit);
  // The memory that the slot's keys took at the survey.
  std::uint64_t live_bytes(Slot slot) const { return live_bytes_[slot]; }
  std::size_t deletions(Slot slot) const { return unsaved_[slot].size(); }

 private:
  const BackupContents& contents_;
  std::vector<std::vector<std::string>> unsaved_ = decltype(unsaved_)(kSlotCount);
  std::vector<std::uint64_t> live_bytes_ = std::vector<std::uint64_t>(kSlotCount);
};

}  // namespace quorate::tools
