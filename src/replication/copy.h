// This node's copy: its stream and dataset, with every change to them written to the log.
// The roles decide what happens to it; it knows nothing of other nodes.
#pragma once

#include <deque>

#include "base/random.h"
#include "replication/compaction_policy.h"
#include "replication/compaction_turns.h"
#include "replication/feed/log_window.h"
#include "replication/loader.h"
#include "replication/log_index.h"
#include "replication/log_retention.h"
#include "replication/lone_writes.h"
#include "replication/snapshotter.h"
#include "replication/stats.h"
#include "replication/tail.h"

namespace quorate::replication {

class Copy {
 public:
  Copy(const Options& options, Dataset& dataset, Disk& disk, Random& random, Counters& counters,
       ProcessorClock clock);

  CopyId id() const { return identity_.copy; }
  const Stream& stream() const { return stream_; }
  Offset end() const { return stream_.end(); }
  Disk& disk() const { return disk_; }
  const Options& options() const { return options_; }
  const std::vector<LogProof>& log_proofs() const { return identity_.log_proofs; }

  Tail& tail() { return tail_; }
  const Tail& tail() const { return tail_; }
  // A restart would find a tail that it logged now. Damaged files hide the log until a snapshot replaces
  // them.
  bool keeps_tails() const { return !unloadable_ && !disk_.failing(); }
  // The tails that it has tried to append since it last followed or led (L4).
  const std::vector<Spliced>& spliced() const { return spliced_; }
  void note_spliced(const Spliced& outcome);

  // Reading its disk, or syncing its new id. Until this ends, only turn() may change it.
  bool loading() const { return loader_ || began_ || reread_after_; }
  // Loading has read all, and waits only for a log that cannot be written.
  bool stuck_loading() const { return began_ && began_failed_; }
  bool loads_much() const {
    return loader_ && !rereading() && (has_paused_ ? !must_load_ : may_skim_ && loader_->has_much_to_read());
  }
  // As Loader::set_reach.
  void set_reach(const wire::Reach& reach) {
    if (loads_much()) loader_->set_reach(reach);
  }
  bool rereading() const { return bool(reread_after_); }
  // What a restart would find on its disk, while its memory holds nothing or only part of something else.
  std::optional<Holding> shelved() const;
  const Disk::Loaded& loaded() const { return loaded_; }
  // Taking a primary's snapshot or being repaired, so its dataset is not a state that the shard ever had.
  bool partial() const { return partial_; }
  // Its disk holds a snapshot from which its log goes on.
  bool whole() const { return whole_; }
  // Its data is in memory alone. A snapshot that lacks only a commit mark does not count, since none may come
  // until this copy leads.
  bool unsaved() const { return !whole_ && stream_.position().tenure && !snapshotter_.awaits_commit(); }
  Room room() const { return compaction_.room(); }
  bool outgrown() const { return outgrown_; }  // As ShardCopy::set_outgrown.
  void set_outgrown(bool outgrown) { outgrown_ = outgrown; }
  bool writing_snapshot() const { return compaction_asked_ || !snapshotter_.idle(); }

  // Loads and compacts. `contested` is the View's. Returns when to call again.
  Instant turn(Instant now, bool contested);
  // Aborts unless its offsets are in the order that every role relies on.
  void check_offsets() const;
  void compact() { compaction_asked_ = true; }
  Compaction compaction() const {
    return !snapshotter_.idle() && !partial_ ? Compaction::kRunning
           : awaits_turn_                    ? Compaction::kWanted
                                             : Compaction::kNone;
  }
  void set_compaction_turn(bool its_turn) { has_turn_ = its_turn; }
  void count_copies(const View& view);
  // As Brake::write_limit, for its own snapshot.
  Offset write_limit(Instant now) { return snapshotter_.write_limit(now); }

  // ---- Changes of tenure and of copy ----

  // Cuts the buffered stream at `end` and takes the primary's history (S5).
  void follow(ShardId shard, const History& history, Offset end);
  // Applies all that is buffered and opens a tenure (S5). False if that spoiled the data.
  bool lead(ShardId shard, Tenure tenure);
  // Becomes an empty copy. The disk keeps the old data until a snapshot replaces it, which happens at once
  // with `free_disk` and otherwise when the copy next follows or leads.
  void discard(CopyId id, bool free_disk);
  // Becomes a new copy, as a clean stop and a restart would make it.
  void start_anew();
  // Loads what it has shelved, in place of nothing.
  void reread();
  // Becomes an empty copy whose stream starts at `from`, and which takes pieces until end_rebuild().
  void begin_rebuild(CopyId id, ShardId shard, const History& history, Offset from);
  // Cuts the stream at `from`, which lies before what it has applied, and becomes a new copy that lacks the
  // keys touched since (N4). It takes pieces until end_rebuild(). False, with nothing changed, if it cannot.
  bool begin_repair(CopyId id, const History& history, Offset from);
  // A repair can take back only what lies beyond this, since loading applies all before it.
  Offset repair_floor() const { return std::max(stream_.commit, in_snapshot_); }
  // Null unless it is being repaired.
  const DirtyKeys* dirty_keys() const { return dirty_keys_.get(); }
  // Applies the stream through `stamp`, which it must not have passed, and then the piece.
  bool add_piece(std::string_view entries, Offset stamp);
  bool takes_pieces() const { return disk_.snapshot_has_room() && stream_.dataset.load_has_room(); }
  // Call Dataset::end_load first.
  void end_rebuild();

  // ---- The stream ----

  // Entries that are in the dataset already.
  void executed(std::string_view entries);
  void add_mark(const feed::Mark& mark);
  // Bytes from the primary.
  void buffer(std::string_view bytes) { stream_.backlog.append(bytes); }
  void commit(Offset mark) { stream_.commit = std::max(stream_.commit, mark); }
  // Applies what is committed. False if that spoiled the data.
  bool apply_committed();
  void trim(Offset needed) { stream_.trim(std::min(needed, logged_)); }

  // For a primary: whether it is below the minimum of copies. Its log then calls no lone write committed, so
  // that a restart finds them again, nor anything else that an eligible copy may lack.
  void set_alone(bool alone, bool contested);
  // Where its lone writes would begin, were it left alone now.
  Offset lone_from() const { return std::max(stream_.commit, received_); }
  // An earlier copy on this node showed that much, and a power cut may have taken its mark of that.
  void note_shown(Offset shown) { received_ = std::max(received_, std::min(shown, end())); }
  // For a contested primary's further entries. False if they touch no key.
  bool add_lone_writes(std::string_view entries);
  // For a lone primary, before any reply leaves. After a restart it withholds the keys beyond its commit
  // mark, so the mark must cover what it inherited and now shows.
  void mark_inherited();
  Offset commit_to_log() const;  // Short of all those.
  const std::optional<LoneWrites>& lone_writes() const { return lone_writes_; }

  // ---- The log ----

  // Logs the stream to its end, and starts a sync if `sync` is set. Returns the log's end.
  LogMark flush(bool sync);
  // Whether a follower that is there can go on from memory, and whether from the disk. That is dearer than a
  // full copy if it has nothing, or has missed very much.
  bool in_backlog(Offset offset) const {
    return offset >= stream_.backlog.start() && end() - offset <= options_.backlog_bytes;
  }
  bool in_log(Offset offset) const {
    return offset.value > 0 && log_index_.find(offset) && end() - offset < longest_replay(needs_a_copy_);
  }
  // The earliest place for which either holds.
  Offset reach() const;
  LogIndex& log_index() { return log_index_; }
  // How much of the stream a finished flush has synced.
  Offset synced();
  bool syncing() const { return disk_.synced() < sync_asked_; }
  // Sets or clears the log's mark of being synced before every acknowledgement (N2). True if it changed.
  bool follow_rule(AckAfter rule);
  // A power cut might leave the log without that mark.
  bool unmarked() const { return !identity_.syncs || disk_.synced() < marked_at_; }
  // How much of the log may be acknowledged with no sync: what is in the ring, once that mark is durably
  // clear.
  LogMark acknowledgeable() { return disk_.synced() < unmarked_at_ ? LogMark() : disk_.keep(); }
  // Each flushes, adds its mark and starts a sync.
  LogMark mark_alone(PauseId id);
  LogMark mark_stopped();

 private:
  void load(Instant now);
  void end_rereading(bool resumable);
  void log_commit(Instant now);
  void mark_commit();
  void write(const log::Record& record, std::string_view bytes = {}, const Backlog::Chunk& owner = {});
  void begin_snapshot(bool walk);
  void publish_snapshot(bool contested);
  void start_snapshot_if_due(Instant now);
  std::uint64_t longest_replay(bool urgent) const;
  void tend_old_log(Instant now);

  const Options& options_;
  Disk& disk_;
  Random& random_;
  Counters& counters_;
  Stream stream_;
  Snapshotter snapshotter_;
  log::Identity identity_;
  LogIndex log_index_;
  std::optional<Loader> loader_;
  bool may_skim_ = true;
  bool has_paused_ = false;  // A load, for lack of memory.
  bool must_load_ = false;   // A skim has found something that must be kept.
  LogMark began_;            // Set while the Began record is not synced.
  bool began_failed_ = false;
  std::optional<Holding> on_disk_;  // Since a discard, until a snapshot replaces it.
  LogMark reread_after_;            // Set while it rereads.
  Disk::Loaded loaded_;
  bool partial_ = false;
  bool whole_ = true;
  bool free_disk_ = false;
  bool unloadable_ = false;
  bool outgrown_ = false;
  // A snapshot of other data was sent to be published, which cancelling it may be too late to stop.
  bool replacing_old_files_ = false;

  std::unique_ptr<DirtyKeys> dirty_keys_;
  Offset received_;  // When it last took over from another copy, that one held the stream up to here too.
  std::optional<LoneWrites> lone_writes_;

  Offset in_snapshot_;  // As in log::Applied.
  Offset logged_;
  Offset inherited_;      // Where its latest tenure began.
  Offset logged_commit_;  // By log_commit().
  Offset resting_at_;
  Instant resting_since_{};
  LogMark log_end_;
  Tail tail_{options_, disk_, log_end_};
  std::vector<Spliced> spliced_;
  std::string head_;
  LogMark sync_asked_;
  LogMark marked_at_;
  LogMark unmarked_at_;
  std::deque<std::pair<LogMark, Offset>> syncing_;
  Offset synced_;

  std::size_t absent_copies_ = 1;  // Until a View says.
  bool needs_a_copy_ = false;
  LogRetention retention_;
  Disk::Thrift thrift_;
  feed::LogWindow feed_window_;

  bool compaction_asked_ = false;
  bool awaits_turn_ = false;
  bool has_turn_ = false;
  CompactionPolicy compaction_;
  Instant snapshot_after_{};
};

}  // namespace quorate::replication
