// What a backup holds. All of it is tried out first, so that nothing is deleted for the sake of a backup that
// is damaged or too large.
#pragma once

#include "tools/backup/backup.h"
#include "tools/backup/saved_part.h"
#include "tools/backup/times.h"

namespace quorate::tools {

// What to take from a backup.
struct Selection {
  std::optional<SlotSet> slots;        // With none, all that it has.
  std::optional<Millis> until;         // With none, a following backup's latest time.
  std::optional<std::string> pattern;  // As for SCAN.
  bool force = false;  // The operator accepts a time that is not exact, or a long pause of a shard.
};

class Shortfall;

class BackupContents {
 public:
  // Throws std::runtime_error, naming the file, unless every one that the selection needs is sound.
  // What has expired by `now` is left out, or the cluster would announce it once more.
  BackupContents(const BackupJob& job, Selection selection, keyspace::UnixMillis now);

  struct Part {
    SavedPart saved;
    std::vector<SlotSet> shares;  // Its wanted slots, dealt out to threads.
  };

  const std::vector<Part>& parts() const { return parts_; }
  const SlotSet& slots() const { return slots_; }        // Those that were wanted, or else all that it holds.
  std::uint64_t bytes_in(const SlotSet& slots) const;    // Of memory.
  const std::string& moment() const { return moment_; }  // For a following backup, its times in words.
  const std::optional<std::string>& pattern() const { return selection_.pattern; }
  const std::vector<std::string>& keys_in(Slot slot) const { return keys_[slot]; }  // With a pattern. Sorted.
  bool forced() const { return selection_.force; }
  std::uint64_t expired_keys() const { return expired_keys_; }
  bool has_functions() const;
  // Entries that give scripts and functions to a shard with these slots. It gets every part's, and where
  // libraries clash, that of the part with most of its slots.
  std::string library_for(const SlotSet& slots) const;

  // Gives entries that make those of the part's keys that lie in `slots`, a large value in several.
  void describe(const Part& part, const SlotSet& slots,
                absl::FunctionRef<void(Slot, std::string_view entries, bool ends_key)> visit) const;

 private:
  std::vector<EntrySource> find_sources(const std::filesystem::path& folder);
  void measure(Part& part);
  void check_roles();
  // Returns how many of the keys that match have expired.
  std::size_t drop_unwanted(keyspace::Keyspace& scratch, Slot slot) const;

  Selection selection_;
  std::string moment_;
  std::shared_ptr<Shortfall> shortfall_;  // If a time was named.
  const keyspace::UnixMillis now_;
  std::uint64_t memory_per_part_ = 0;
  std::size_t threads_per_part_ = 1;
  std::vector<Part> parts_;
  SlotSet slots_;
  std::vector<std::uint64_t> bytes_ = std::vector<std::uint64_t>(kSlotCount);
  std::vector<std::vector<std::string>> keys_ = decltype(keys_)(kSlotCount);
  std::atomic<std::uint64_t> expired_keys_ = 0;
};

}  // namespace quorate::tools
