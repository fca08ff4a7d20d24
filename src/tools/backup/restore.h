// Loads a backup, or some of its slots, into a cluster of any size. Each shard refuses those slots from when
// it empties them until it has all of their keys. A restore of the keys that match a pattern refuses nothing.
#pragma once

#include "tools/backup/matching_keys.h"

namespace quorate::tools {

// A run's numbers from those shards of the slots that answer, each with its shard's slots. They are taken
// before the backup is read, so that a run which is held up there counts as the earlier one.
std::vector<Claim> number_a_run(const BackupJob& job, const SlotSet& slots);

class Restore {
 public:
  // A shard that owns some of the slots.
  struct Target {
    ShardSlots shard;
    SlotSet restored;
    std::unique_ptr<KnownPrimary> primary;
    KeyCounts keys;  // With no pattern, every key counts as deleted.
    std::uint64_t bytes_now = 0;
    std::uint64_t bytes_after = 0;
    std::uint64_t maxmemory = 0;
    std::uint64_t disk = 0;
    std::string run;    // As in Claim. Every try keeps it.
    std::string token;  // Of the present try to load it.
  };

  // Checks the files and measures the cluster, and changes nothing.
  Restore(BackupJob job, Selection selection, bool replace, const std::vector<Claim>& numbers);

  const SlotSet& slots() const { return contents_.slots(); }
  const BackupContents& contents() const { return contents_; }
  const std::vector<Target>& targets() const { return targets_; }
  // Throws unless the data fits, every target takes writes, no slots are moving, and no key is in the way
  // without `replace`.
  void check() const;
  void run(BackupProgress& progress);

 private:
  Importer importer_for(const Target& target) const;
  void check(const Target& target) const;
  void claim_shards() const;
  void begin(Target& target) const;
  void end(const Target& target) const;
  // Returns those that may lack some of their data.
  std::vector<Target*> load(const std::vector<Target*>& targets, BackupProgress& progress) const;
  using ShareTask = absl::FunctionRef<void(const BackupContents::Part&, const SlotSet& share)>;
  void for_each_share(BackupProgress& progress, ShareTask task) const;
  void replace_slots(BackupProgress& progress);
  void check_slot_sizes(const Target& target) const;
  void put_matching_keys(BackupProgress& progress);
  void put_slots(BackupProgress& progress, absl::FunctionRef<bool(Slot)> wanted);
  std::uint64_t saved_bytes(Slot slot) const { return contents_.bytes_in({slot, slot}); }

  const BackupJob job_;
  const bool replace_;
  std::vector<Address> nodes_ = fetch_nodes(job_);
  const BackupContents contents_;
  MatchingKeys matching_{contents_};
  std::vector<Target> targets_;
  std::vector<std::uint64_t> live_keys_ =
      std::vector<std::uint64_t>(kSlotCount);  // Whether they match or not.
};

}  // namespace quorate::tools
