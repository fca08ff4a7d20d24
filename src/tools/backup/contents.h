// What a backup holds. All of it is tried out first, so that nothing is deleted for the sake of a backup that
// is damaged or too large.
#pragma once

#include "tools/backup/backup.h"
#include "tools/backup/saved_part.h"

namespace quorate::tools {

class BackupContents {
 public:
  // Throws std::runtime_error, naming the file, unless every one that holds some of `wanted` is sound.
  // What has expired by `now` is left out, or the cluster would announce it once more.
  BackupContents(const BackupJob& job, const std::optional<SlotSet>& wanted, keyspace::UnixMillis now);

  struct Part {
    SavedPart saved;
    SavedPart::Library library;
    std::vector<SlotSet> shares;  // Its wanted slots, dealt out to threads.
  };

  const std::vector<Part>& parts() const { return parts_; }
  const SlotSet& slots() const { return slots_; }      // Those that were wanted, or else all that it holds.
  std::uint64_t bytes_in(const SlotSet& slots) const;  // Of memory.
  bool has_functions() const;
  // Entries that give scripts and functions to a shard with these slots. It gets every part's, and where
  // libraries clash, that of the part with most of its slots.
  std::string library_for(const SlotSet& slots) const;

  // Gives entries that make those of the part's keys that lie in `slots`, a large value in several.
  void describe(const Part& part, const SlotSet& slots,
                absl::FunctionRef<void(Slot, std::string_view entries, bool ends_key)> visit) const;

 private:
  void measure(Part& part);
  void drop_expired(keyspace::Keyspace& scratch, Slot slot) const;

  const keyspace::UnixMillis now_;
  std::uint64_t memory_per_part_ = 0;
  std::size_t threads_per_part_ = 1;
  std::vector<Part> parts_;
  SlotSet slots_;
  std::vector<std::uint64_t> bytes_ = std::vector<std::uint64_t>(kSlotCount);
};

}  // namespace quorate::tools
