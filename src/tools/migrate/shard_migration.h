// The migration of one of the source's shards, on a thread of its own. docs/migration.md gives the method.
#pragma once

#include "tools/migrate/functions.h"
#include "tools/migrate/key_copier.h"
#include "tools/migrate/source_history.h"

namespace quorate::migrate {

enum class Mode { kCopy, kFollow, kCompare };

struct Job {
  const Side& from;
  const Side& to;
  Mode mode;
  Duration patience;     // For a side that fails or refuses.
  double max_rate;       // Megabytes a second that a pass may read from a shard, or 0 for any.
  bool blocks_writes;    // The cut-over makes the source refuse writes.
  bool replaces;         // It may delete what an earlier migration has left.
  rdb::Dialect dialect;  // The target's.
  std::atomic<bool> cutting_over = false;
  std::atomic<std::uint64_t> write_stops =
      0;  // How often a cut-over has taken the source's writes to have stopped.
  std::atomic<bool> stopping = false;
  Progress progress;
  Comparisons comparisons;
  WriteAudit audit{to};  // Unused for a Quorate target.
};

class ShardMigration : ChangeListener {
 public:
  ShardMigration(Job& job, SlotSet slots, ShardProgress& progress);

  // Returns when the job is stopping. Until then a shard that is done watches for a target that loses its
  // keys. Throws std::runtime_error.
  void run();

 private:
  void step();
  void connect();
  void check_history();
  void close_feed();
  void after_failure();
  void start_again(std::string_view why);
  void enter(Phase phase);
  void catch_up();
  bool feed_hides_rereads() const { return job_.mode == Mode::kFollow && !job_.from.is_quorate(); }
  void advance(Duration slice);
  void compare(absl::FunctionRef<Keys(std::size_t)> next);

  bool wants_replay(std::string_view key) const override { return copier_.wants_replay(key); }
  void key_changed(Change change) override;
  void functions_changed() override { functions_due_ = true; }
  void anything_changed() override { start_again("many keys changed at once"); }

  Job& job_;
  const SlotSet slots_;
  ShardProgress& progress_;
  std::optional<Source> source_;
  std::optional<SourceHistory> history_;  // Of the primary that was read last.
  Target target_{job_.to, slots_, job_.audit};
  std::unique_ptr<Feed> feed_;
  std::optional<FeedPosition> position_;  // Of a feed that was lost.
  KeyCopier copier_{target_, job_.dialect, job_.max_rate, job_.progress};
  FunctionCopier functions_{job_.progress.libraries};
  bool functions_due_ = true;
  std::uint64_t write_stops_seen_ = 0;
  Scan scan_;
  Instant rested_at_{};  // The passes wait until then, to keep to the job's rate.
  // Keys that differed, with how. One that the next round finds changed has been explained.
  absl::flat_hash_map<std::string, std::string> suspects_;
};

}  // namespace quorate::migrate
