// The end of a migration: what stands in its way, and the steps that make it.
#pragma once

#include <deque>

#include "tools/migrate/servers.h"
#include "tools/migrate/target_guard.h"
#include "tools/migrate/write_block.h"

namespace quorate::migrate {

// For the thread that talks to the user.
class CutOver {
 public:
  // `slots` are those of the source's shards when the migration began. It takes the target.
  CutOver(Job& job, std::vector<SlotSet> slots, const std::deque<ShardProgress>& shards);

  Phase slowest_phase() const;
  // Waits for a round of every shard, and says whether the target then has all that the source had at the
  // call.
  bool stays_complete() { return await_shards().empty(); }
  // Looks at both sides for all that could fail the cut-over, apart from the job's findings.
  Obstacles inspect(bool with_libraries = true);
  Obstacles inspect_target();  // That part of it which looks for other clients of the target.
  // With none returned, the target has every change, and the source takes no more. Otherwise the source is as
  // it was. With `only_if_quiet` it gives up if the source still takes writes, or would have to be blocked.
  Obstacles make(bool only_if_quiet);
  // Once the shards' threads have ended. Throws std::runtime_error.
  void open_target();
  // After make() has succeeded: where the write block may not last.
  const std::vector<std::string>& write_block_gaps() const { return write_block_gaps_; }
  bool write_block_left() const {
    return write_block_left_;
  }  // By one that failed. inspect() tries again to lift it.

 private:
  Obstacles inspect_sides(bool with_libraries);
  Obstacles lower_write_block();
  SlotSet slots_where(absl::FunctionRef<bool(const ShardProgress&)> test) const;
  Obstacles await_shards();
  Obstacles await_round();
  Obstacles await_quiet();
  Obstacles carry_last_changes();

  Job& job_;
  const std::vector<SlotSet> slots_;
  const std::deque<ShardProgress>& shards_;
  const std::string lineage_;  // Of a target that is Quorate, before anything was written to it.
  const std::unique_ptr<TargetGuard> guard_;  // None for a comparison.
  Servers other_side_{job_.from.is_quorate() ? job_.to : job_.from};
  const std::unique_ptr<WriteBlock> write_block_ = WriteBlock::around(job_.from);
  std::vector<std::string> write_block_gaps_;
  bool write_block_left_ = false;
};

}  // namespace quorate::migrate
