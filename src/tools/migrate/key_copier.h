// Copies keys as they are now from one shard of the source to the target, and remembers those that changed.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "tools/migrate/large_keys.h"
#include "tools/migrate/pending_lists.h"
#include "tools/migrate/progress.h"

namespace quorate::migrate {

// A key's copy must never overtake a later one, so each method finishes all that it begins.
class KeyCopier {
 public:
  KeyCopier(Target& target, rdb::Dialect dialect, double max_rate, Progress& progress);

  // Copies what `next` gives, which is asked for about so many keys, until it gives none.
  void copy_scanned(Source& source, absl::FunctionRef<Keys(std::size_t count)> next);

  bool wants_replay(std::string_view key) const { return large_.contains(key); }
  void changed(Change change);
  // A huge key waits for its turn, unless there is a `hurry`. The changes were made after `since`.
  void copy_changed(Source& source, Instant since, bool hurry);
  // Finds the changes to streams that no feed shows. The next copy_changed() carries them.
  void compare_pending_lists(Source& source);
  std::size_t pending_lists() const { return pending_lists_.size(); }
  bool postpones(const std::string& key) const { return postponed_.contains(key); }
  // The target has every change up to then, apart from those that it has not been told of.
  Instant postponed_since() const { return turns_.empty() ? kNever : turns_.front().second; }

  // Redis and Valkey may show a write and then lose it in a failover, and a write to the target may fail. So
  // a key stays in doubt until its copy is done and the feed has passed the moment at which it was read.
  void begin_round() { earlier_ = in_doubt_.size(); }
  void feed_caught_up();
  void after_failure();

 private:
  void copy(Source& source, absl::FunctionRef<Keys(std::size_t)> next, bool changed);
  std::vector<client::Routed> commands_for(std::vector<Dump>& dumps, bool changed);
  void note_outcomes(const std::vector<Dump>& dumps, const std::vector<resp::Reply>& replies);

  Target& target_;
  const rdb::Dialect dialect_;
  const double huge_rate_;  // Megabytes a second.
  Progress& progress_;
  LargeKeys large_;
  PendingLists pending_lists_;
  absl::flat_hash_set<std::string> changed_;
  absl::flat_hash_set<std::string> postponed_;
  std::deque<std::pair<std::string, Instant>> turns_;  // The same keys, with since when.
  Instant next_turn_{};
  Keys in_doubt_;
  std::size_t earlier_ = 0;  // Of those, from before this round.
};

}  // namespace quorate::migrate
