#include "replication/tail.h"

#include "base/testing.h"

namespace quorate::replication {

void TailState::replay(const log::Record& record, LogMark from, LogMark to) {
  stopped = std::holds_alternative<log::Stopped>(record);
  if (const auto* grew = std::get_if<log::TailGrew>(&record); grew != nullptr && now.id) {
    index.appended(now.end, now.end + grew->bytes.size(), from, to);
    now.end = now.end + grew->bytes.size();
    now.commit = grew->commit;
  } else if (const auto* marked = std::get_if<log::TailMarked>(&record)) {
    // The part before the mark is gone if a snapshot has replaced that part of the log.
    const Offset start = now.id && marked->end <= now.end ? std::min(now.start, marked->end) : marked->end;
    now = *marked;
    ever_marked = true;
    now.start = std::max(now.start, start);
    index.cut(now.start < now.end ? now.end : Offset());
  }
}

void TailState::finish_loading(const Disk::Loaded& loaded) {
  if (now.proof) return;
  const bool complete = (stopped && loaded.gapless) || loaded.complete || QUORATE_BROKEN("L5_restarted");
  now.proof = complete ? TailProof::kComplete : loaded.gapless ? TailProof::kSynced : TailProof::kNone;
}

std::optional<TailSummary> Tail::summary() const {
  const log::TailMarked& now = facts();
  if (!now.id) return std::nullopt;
  TailSummary summary{now.id, now.shard, now.epoch, now.history.latest(), now.start, {}, now.has_images()};
  if (now.proof) summary.end = now.history.position(synced_end());
  return summary;
}

void Tail::write(const log::Record& record) {
  const LogMark from = log_end_;
  unsynced_ = log_end_ = disk_.append(stored(record), {});
  state_.replay(record, from, log_end_);
}

// The verdict is saved, since a later run could tell only how this one ended.
void Tail::loaded(TailState state) {
  QUORATE_PROBE("tail_loaded");
  state_ = std::move(state);
  write(facts());
  synced_ = facts().end;
}

void Tail::open(log::TailMarked opening) {
  if (opening.start == opening.end) before_snapshot_.reset();
  if (before_snapshot_) before_snapshot_ = std::min(*before_snapshot_, opening.end);
  kept_ = std::min(synced_end(), opening.end);
  syncing_.clear();
  synced_ = {};
  write(std::move(opening));
}

void Tail::append(std::string_view bytes, Offset commit) {
  state_.now.commit = std::max(facts().commit, commit);
  if (!bytes.empty()) write(log::TailGrew{facts().commit, bytes});
}

void Tail::close() {
  if (!id() || facts().proof) return;
  state_.now.proof = TailProof::kComplete;
  write(facts());
}

void Tail::drop() {
  drop_due_ = pinned_;
  if (!pinned_) open({});
}

void Tail::unpin() {
  pinned_ = false;
  if (drop_due_) drop();
}

void Tail::sync() {
  for (; !syncing_.empty() && syncing_.front().first <= disk_.synced(); syncing_.pop_front())
    synced_ = syncing_.front().second;
  if (!unsynced_) return;
  syncing_.emplace_back(std::exchange(unsynced_, {}), facts().end);
  disk_.request_sync();
}

void Tail::snapshot_began() {
  before_snapshot_.reset();
  if (!id()) return;
  before_snapshot_ = facts().end;
  write(facts());
}

bool Tail::lets_publish(std::optional<ShardId> shard, Position held) const {
  if (!before_snapshot_) return true;
  const bool lacks_it = may_be_laid_ && held.tenure > facts().history.latest() && !QUORATE_BROKEN("L9_kept");
  return !pinned_ && !lacks_it && shard == facts().shard &&
         held >= facts().history.position(*before_snapshot_);
}

void Tail::snapshot_published() {
  if (!before_snapshot_) return;
  QUORATE_PROBE("tail_compacted");
  state_.now.start = std::max(facts().start, *std::exchange(before_snapshot_, std::nullopt));
}

}  // namespace quorate::replication
