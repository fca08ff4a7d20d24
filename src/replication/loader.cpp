#include "replication/loader.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/testing.h"

namespace quorate::replication {
namespace {

// Each restart that neither follows nor leads adds a log proof. A record can name only the oldest, or one
// that marked its log for a claim. Those are all kept, and of the others the latest few.
constexpr std::size_t kMaxLogProofs = 16;
constexpr std::size_t kStepsWorthSaving = 32;

}  // namespace

Loader::Loader(const Options& options, Stream& stream, Disk& disk, LogIndex& index)
    : stream_(stream), disk_(disk), index_(index), step_bytes_(4 * options.frame_bytes), tail_(options) {
  much_to_read_ = disk_.snapshot_bytes() + disk_.unloaded_log_bytes() > kStepsWorthSaving * step_bytes_;
  read_start();
  stream_.dataset.begin_load(disk_.snapshot_bytes());
}

void Loader::read_start() {
  const std::optional<std::string_view> first = disk_.load_piece();
  if (!first) return;
  std::optional<log::SnapshotStart> start = from_stored<log::SnapshotStart>(*first);
  if (!start) {
    progress_ = Progress::kDamaged;
    return;
  }
  identity_ = std::move(start->identity);
  stream_.clear(start->applied);
  stream_.shard = start->shard;
  stream_.history = std::move(start->history);
  stream_.commit = start->commit;
  stream_.marks.note(feed::TimeMark{.followed = start->followed}, start->applied);
  if (start->owed) stream_.marks.note(*start->owed, start->applied);
  stream_.backlog.append(start->buffered);
  index_.restore(start->old_log);
  if (!fetch_piece()) progress_ = Progress::kDamaged;
}

// R4. Data whose committed writes the primary may lack is loaded, so that it can be set aside.
bool Loader::may_skim() const {
  if (progress_ == Progress::kDamaged || tail_.now.id) return false;
  if (progress_ == Progress::kMore) return stream_.end() + disk_.unloaded_log_bytes() < reach_.from;
  const bool covered = stream_.history.latest() <= reach_.history.latest() &&
                       reach_.history.shared(reach_.end, stream_.history, stream_.end()) >= stream_.applied;
  return skimming_ && stream_.end() < reach_.from && (covered || QUORATE_BROKEN("R4_skim"));
}

std::optional<Loader::Result> Loader::step() {
  if (!skimming_ && may_skim()) {
    skimming_ = true;
    stream_.dataset.clear();
    stamp_.reset();
  }
  const std::uint64_t work = stream_.dataset.hidden_work();
  if (progress_ == Progress::kMore && !stream_.dataset.await_load_room()) return std::nullopt;
  for (std::size_t bytes = 0;
       progress_ == Progress::kMore && bytes + stream_.dataset.hidden_work() - work < step_bytes_;)
    progress_ = advance(bytes);
  if (progress_ != Progress::kMore && !must_start_again() && stream_.dataset.await_load())
    return finish(stream_.dataset.end_load() ? progress_ : Progress::kDamaged);
  stream_.trim(stream_.end());
  return std::nullopt;
}

Loader::Progress Loader::advance(std::size_t& bytes) {
  if (disk_.snapshot_damaged()) return Progress::kDamaged;
  const Offset settled = std::max(stream_.commit, in_snapshot_);
  if (skimming_) stream_.applied = std::clamp(settled, stream_.applied, stream_.end());
  if (!stream_.apply_through(std::min(settled, stamp_.value_or(settled)))) return Progress::kDamaged;
  if (stamp_ && *stamp_ == stream_.applied) {
    bytes += piece_.size() + 1;
    return stream_.dataset.apply(piece_) && fetch_piece() ? Progress::kMore : Progress::kDamaged;
  }
  const LogMark from = disk_.loaded_mark();
  const std::optional<std::string_view> next = disk_.load_record();
  if (!next) return Progress::kEnded;
  bytes += next->size();
  const std::optional<log::Record> record = from_stored<log::Record>(*next);
  if (record) tail_.replay(*record, from, disk_.loaded_mark());
  if (!discarded_) return record ? replay(*record, from) : Progress::kDamaged;
  discarded_ = !record || !std::holds_alternative<log::Resumed>(*record);
  return Progress::kMore;
}

bool Loader::fetch_piece() {
  stamp_.reset();
  const std::optional<std::string_view> next = disk_.load_piece();
  if (!next) return true;
  ByteReader reader(*next);
  stamp_ = reader.fixed<Offset>();
  piece_ = reader.rest();
  return reader.ok() && *stamp_ >= stream_.applied;
}

Loader::Progress Loader::replay(const log::Record& record, LogMark from) {
  Progress progress = Progress::kMore;
  std::visit(Overloaded{
                 [&](const log::Began& began) {
                   identity_ = began.identity;
                   stopped_ = false;
                 },
                 [&](const log::Adopted& adopted) {
                   if (adopted.end < stream_.applied || adopted.end > stream_.end()) {
                     progress = Progress::kDamaged;
                     return;
                   }
                   stream_.backlog.cut(adopted.end);
                   index_.cut(adopted.end);
                   stream_.commit = std::min(stream_.commit, adopted.end);
                   stream_.shard = adopted.shard;
                   stream_.history = adopted.history;
                   identity_.log_proofs.clear();
                 },
                 [&](const log::Appended& appended) {
                   if (const Offset end = stream_.end(); !appended.bytes.empty())
                     index_.appended(end, end + appended.bytes.size(), from, disk_.loaded_mark());
                   stream_.backlog.append(appended.bytes);
                   stream_.commit = std::max(stream_.commit, appended.commit);
                 },
                 [&](const log::Alone& alone) { identity_.mark_alone(alone.id); },
                 [&](const log::Syncs& rule) { identity_.syncs = rule.syncs; },
                 [&](const log::Applied& applied) { in_snapshot_ = applied.end; },
                 [&](const log::Stopped&) { stopped_ = true; },
                 [&](const log::Discarded&) {
                   discarded_ = true;
                   disk_.mark_record();
                   index_.cut(stream_.end());
                 },
                 [&](const log::Resumed&) { progress = Progress::kDamaged; },
                 [](const log::TailMarked&) {},
                 [](const log::TailGrew&) {},
             },
             record);
  return progress;
}

Loader::Result Loader::finish(Progress progress) {
  index_.cut(stream_.end());
  const bool damaged = progress == Progress::kDamaged || stamp_ || disk_.snapshot_damaged();
  // A tail lies among the records of a full copy that was not finished, so then those stay.
  const bool cut = discarded_ && !tail_.ever_marked;
  const Disk::Loaded loaded = disk_.finish_loading(damaged ? Disk::Ending::kUnusable
                                                   : cut   ? Disk::Ending::kBeforeMarkedRecord
                                                           : Disk::Ending::kAfterLastRecord);
  if (damaged) {
    QUORATE_PROBE("load_damaged");
    stream_.clear({});
    index_.clear();
    return {.damaged = true, .files = loaded};
  }
  if (skimming_) return {.skimmed = true, .files = loaded};
  tail_.finish_loading(loaded);
  if (discarded_) {
    QUORATE_PROBE("load_before_unfinished_rebuild");
    return {.resumable = loaded.gapless, .needs_resumed = !cut, .files = loaded, .tail = tail_};
  }
  std::vector<LogProof> log_proofs = std::move(identity_.log_proofs);
  const LogProof last{
      .copy = identity_.copy,
      .complete = (stopped_ && loaded.gapless) || loaded.complete || QUORATE_BROKEN("S14_any_log"),
      .synced = identity_.syncs && loaded.gapless,
      .alone = identity_.alone,
      .unmarked = !identity_.syncs};
  if (last.copy) log_proofs.push_back(last);  // One that proves nothing still shows who wrote the log.
  for (LogProof& log_proof : log_proofs) {
    log_proof.cut_short |= !loaded.gapless;
    log_proof.frayed |= loaded.frayed;
  }
  if (log_proofs.size() > kMaxLogProofs) {
    const auto unmarked = std::find_if(log_proofs.begin() + 1, log_proofs.end() - 1,
                                       [](const LogProof& log_proof) { return log_proof.alone.empty(); });
    if (unmarked != log_proofs.end() - 1) log_proofs.erase(unmarked);
  }
  return {.log_proofs = std::move(log_proofs), .files = loaded, .tail = tail_};
}

}  // namespace quorate::replication
