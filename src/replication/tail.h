// The end of a shard's stream, as a logger keeps it. It lies in the node's log, among the records of the
// node's copy, but it outlasts whatever becomes of that copy. Only an index of it is held in memory.
#pragma once

#include <deque>

#include "replication/log_index.h"
#include "replication/log_records.h"
#include "replication/options.h"

namespace quorate::replication {

// What the log's records say of the tail. Running and loading change it alike.
struct TailState {
  explicit TailState(const Options& options) : index(4 * options.frame_bytes) {}

  // Takes any record of the log, which lies between those marks.
  void replay(const log::Record& record, LogMark from, LogMark to);
  // Works out what the log proves, once all of it has been read.
  void finish_loading(const Disk::Loaded& loaded);

  log::TailMarked now;  // With no id, there is no tail.
  LogIndex index;
  bool ever_marked = false;
  bool stopped = false;  // The last record was that of a clean stop.
};

class Tail {
 public:
  // It keeps `log_end` up to date as it writes.
  Tail(const Options& options, Disk& disk, LogMark& log_end)
      : disk_(disk), log_end_(log_end), state_(options) {}

  CopyId id() const { return state_.now.id; }  // None if there is no tail.
  const log::TailMarked& facts() const { return state_.now; }
  std::optional<TailSummary> summary() const;
  // How much of the stream it has synced under its present id. Zero at first.
  Offset synced() const { return synced_; }
  // The same, with what it has kept from earlier ids.
  Offset synced_end() const { return std::max({synced_, kept_, facts().start}); }
  std::optional<LogIndex::Span> find(Offset offset) const { return state_.index.find(offset); }

  void loaded(TailState state);
  // Opens it under a new id. It keeps what it has before `opening.end` if `opening.start` lies before that.
  void open(log::TailMarked opening);
  void append(std::string_view bytes, Offset commit);
  // It will never grow again under this id.
  void close();
  void drop();  // If it is pinned, that waits for unpin().
  // While it is pinned, all of it stays in the log, and nobody may open it anew.
  void pin() { pinned_ = true; }
  void unpin();
  bool pinned() const { return pinned_; }
  // Notes what has been synced, and starts a sync of the rest.
  void sync();

  // A snapshot replaces the log before its start, and so may be published only if it holds that part of the
  // tail too.
  void snapshot_began();
  bool lets_publish(std::optional<ShardId> shard, Position held) const;
  void snapshot_published();
  // While the record names a tail to lay, a copy of a later tenure may lack the writes of this one (L9).
  void set_to_be_laid(bool is) { may_be_laid_ = is; }

 private:
  void write(const log::Record& record);

  Disk& disk_;
  LogMark& log_end_;
  TailState state_;
  LogMark unsynced_;  // The end of its last record, until a sync is asked for.
  std::deque<std::pair<LogMark, Offset>> syncing_;
  Offset synced_;
  Offset kept_;
  bool pinned_ = false;
  bool drop_due_ = false;
  bool may_be_laid_ = true;                // Until a View says.
  std::optional<Offset> before_snapshot_;  // Where the part ends that the latest snapshot would replace.
};

}  // namespace quorate::replication
