// Loads a backup, or some of its slots, into a cluster of any size.
#pragma once

#include <absl/functional/function_ref.h>

#include "tools/backup/contents.h"
#include "tools/backup/shards.h"

namespace quorate::tools {

class Restore {
 public:
  // A shard that owns some of the slots.
  struct Target {
    ShardSlots shard;
    SlotSet restored;
    std::uint64_t keys_deleted = 0;
    std::uint64_t bytes_now = 0;
    std::uint64_t bytes_after = 0;
    std::uint64_t maxmemory = 0;
  };

  // Checks the files and measures the cluster, and changes nothing. With no `slots`, it takes all of the
  // backup's.
  Restore(BackupJob job, const std::optional<SlotSet>& slots, bool replace);

  const SlotSet& slots() const { return contents_.slots(); }
  const std::vector<Target>& targets() const { return targets_; }
  // Throws unless the data fits, every target takes writes, and no key is in the way without `replace`.
  void check();
  void run(BackupProgress& progress);

 private:
  // Repeats `step` at the shard's next primary for as long as the one that it asks has handed over.
  void at_primary(Target& target, absl::FunctionRef<void()> step);
  void check(const Target& target) const;
  // Returns those that changed their primary meanwhile, and so hold only some of their data.
  std::vector<Target*> load(const std::vector<Target*>& targets, BackupProgress& progress) const;

  const BackupJob job_;
  const bool replace_;
  std::vector<Address> nodes_ = fetch_nodes(job_);
  const BackupContents contents_;
  std::vector<Target> targets_;
};

}  // namespace quorate::tools
