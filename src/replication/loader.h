// Rebuilds a stream and its dataset from the disk, in steps, by weaving the snapshot's pieces into the log.
#pragma once

#include "replication/disk.h"
#include "replication/frames.h"
#include "replication/log_index.h"
#include "replication/log_records.h"
#include "replication/stream.h"
#include "replication/tail.h"

namespace quorate::replication {

class Loader {
 public:
  struct Result {
    std::vector<LogProof> log_proofs;
    bool damaged = false;  // Nothing could be loaded, and the disk needs a new snapshot.
    // It stopped at a Discarded, and a later load would reach a Resumed at the log's end.
    bool resumable = false;
    bool needs_resumed = false;  // It stopped at a Discarded, and the log goes on after the later records.
    bool skimmed = false;        // The stream says what the files hold, but the dataset is empty.
    Disk::Loaded files;
    std::optional<TailState> tail;  // Unless it is damaged.
  };

  Loader(const Options& options, Stream& stream, Disk& disk, LogIndex& index);

  // Loads a little more. The result comes once, when the log is open for appending.
  std::optional<Result> step();
  bool has_much_to_read() const { return much_to_read_; }
  // The primary's latest word, or an empty one. While that has no use for the data, the loader only skims the
  // log. It starts again if the word changes, or if the log turns out to hold anything that must be kept.
  void set_reach(const wire::Reach& reach) { reach_ = reach; }
  // Then it has been of no use, and a new one must be made with no word.
  bool must_start_again() const { return skimming_ && !may_skim(); }
  bool has_word() const { return reach_.from != Offset(); }
  bool needs_memory() const { return progress_ == Progress::kMore && !skimming_ && !may_skim(); }

 private:
  enum class Progress { kMore, kEnded, kDamaged };

  void read_start();
  bool may_skim() const;
  Progress advance(std::size_t& bytes);
  bool fetch_piece();
  Progress replay(const log::Record& record, LogMark from);
  Result finish(Progress progress);

  Stream& stream_;
  Disk& disk_;
  LogIndex& index_;
  std::size_t step_bytes_;
  TailState tail_;
  Progress progress_ = Progress::kMore;
  bool much_to_read_ = false;
  wire::Reach reach_;
  bool skimming_ = false;
  log::Identity identity_;
  bool stopped_ = false;
  Offset in_snapshot_;
  bool discarded_ = false;       // So it passes over records.
  std::optional<Offset> stamp_;  // Of the next piece.
  std::string_view piece_;
};

}  // namespace quorate::replication
