#include "replication/copy.h"

#include <algorithm>

#include "base/check.h"
#include "base/entry.h"
#include "base/testing.h"

namespace quorate::replication {
namespace {

constexpr Duration kRetrySnapshotAfter = 2s;
constexpr Duration kPollLoadEvery = 1ms;
constexpr Duration kPollMemoryEvery = 50ms;
constexpr Duration kLogCommitAfter = 50ms;
// Finding the keys in a tail holds up the data thread for as long as applying it did.
constexpr std::uint64_t kLongestRepairedTail = 64 << 20;

}  // namespace

Copy::Copy(const Options& options, Dataset& dataset, Disk& disk, Random& random, Counters& counters,
           ProcessorClock clock)
    : options_(options),
      disk_(disk),
      random_(random),
      counters_(counters),
      stream_(options, dataset),
      snapshotter_(options, stream_, disk, std::move(clock)),
      identity_{.copy = CopyId(random.nonzero()), .syncs = true},
      log_index_(4 * options.frame_bytes),
      loader_(std::in_place, options, stream_, disk, log_index_),
      compaction_(options, dataset, disk, random) {}

Instant Copy::turn(Instant now, bool contested) {
  if (reread_after_ && !loader_) {
    if (disk_.synced() < reread_after_) return kNever;
    disk_.rewind();
    loader_.emplace(options_, stream_, disk_, log_index_);
  }
  compaction_.note_data();
  if (loader_ && outgrown_ && loader_->needs_memory()) {
    has_paused_ = true;
    return now + kPollMemoryEvery;
  }
  if (loader_) load(now);
  if (loader_) return now;
  tend_old_log(now);
  began_failed_ |= began_ && disk_.failing();
  if (began_ && disk_.synced() < began_) return kNever;
  began_ = {};
  log_commit(now);

  switch (snapshotter_.poll()) {
    case Snapshotter::Outcome::kPublished:
      ++counters_.snapshots;
      whole_ = true;
      replacing_old_files_ = unloadable_ = false;
      tail_.snapshot_published();
      on_disk_.reset();
      compaction_.published(now);
      break;
    case Snapshotter::Outcome::kFailed:
      ++counters_.snapshot_failures;
      snapshot_after_ = now + kRetrySnapshotAfter;
      break;
    case Snapshotter::Outcome::kPending:
      break;
  }
  start_snapshot_if_due(now);
  thrift_.spare_bytes = compaction_.spare_bytes(now);
  disk_.set_thrift(thrift_);
  compaction_.judge_room(!snapshotter_.idle(), now);
  const Instant next = stream_.dataset.load_has_room() ? snapshotter_.walk(now) : now + kPollLoadEvery;
  publish_snapshot(contested);
  return now < snapshot_after_ ? std::min(next, snapshot_after_) : next;
}

// A primary applies ahead of the commit mark and a follower behind it, so those two have no order.
void Copy::check_offsets() const {
  if (loader_) return;
  QUORATE_CHECK(stream_.backlog.start() <= stream_.applied && stream_.applied <= end());
  QUORATE_CHECK(stream_.backlog.start() <= logged_ && logged_ <= end());
  QUORATE_CHECK(synced_ <= logged_);
  QUORATE_CHECK(logged_commit_ <= stream_.commit && stream_.commit <= end());
  QUORATE_CHECK(in_snapshot_ <= stream_.applied);
  QUORATE_CHECK(!lone_writes_ || lone_writes_->from <= end());
  QUORATE_CHECK(tail_.facts().start <= tail_.synced_end() && tail_.synced_end() <= tail_.facts().end);
}

// A copy with no snapshot serves nothing and is not admitted, so its first one cannot wait for a second copy.
// While an eligible copy may take over without the lone writes, it holds them and calls none committed.
void Copy::publish_snapshot(bool contested) {
  const bool early = contested && !whole_;
  const Offset commit = whole_ || contested ? commit_to_log() : stream_.commit;
  if (!snapshotter_.may_publish(early ? stream_.applied : commit)) return;
  if (!tail_.lets_publish(stream_.shard, stream_.position())) return;
  flush(false);
  write(log::Appended{commit});
  if (early && stream_.applied > commit) {
    QUORATE_PROBE("snapshot_holds_lone_writes");
    write(log::Applied{in_snapshot_ = stream_.applied});
  }
  replacing_old_files_ = !whole_;
  snapshotter_.publish();
}

void Copy::load(Instant now) {
  std::optional<Loader::Result> loaded = loader_->step();
  if (!loaded && loader_->must_start_again()) {
    QUORATE_PROBE("skim_given_up");
    may_skim_ = false;
    must_load_ = loader_->has_word();
    stream_.clear({});
    log_index_.clear();
    disk_.rewind();
    loader_.emplace(options_, stream_, disk_, log_index_);
  }
  if (!loaded) return;
  may_skim_ = false;
  loader_.reset();
  compaction_.loaded(now);
  in_snapshot_ = stream_.applied;
  if (reread_after_) return end_rereading(loaded->resumable);
  identity_.log_proofs = std::move(loaded->log_proofs);
  loaded_ = std::move(loaded->files);
  logged_ = end();
  logged_commit_ = stream_.commit;
  if (loaded->skimmed) {
    QUORATE_PROBE("load_skimmed");
    discard(id(), false);
  }
  if (loaded->damaged) {
    whole_ = false;
    unloadable_ = true;
    write(log::Discarded{});
  }
  if (loaded->tail && loaded->tail->now.id) tail_.loaded(std::move(*loaded->tail));
  if (loaded->needs_resumed) write(log::Resumed{});
  write(log::Began{identity_});
  began_ = flush(true);
}

// If the log cannot go on from the old files, the copy is not whole until it has written a snapshot.
void Copy::end_rereading(bool resumable) {
  reread_after_ = {};
  logged_ = end();
  if (!stream_.shard) on_disk_.reset();
  if (!stream_.shard || !resumable || replacing_old_files_) return;
  QUORATE_PROBE("old_files_resumed");
  write(log::Resumed{});
  write(log::Began{identity_});
  flush(true);
  whole_ = true;
  on_disk_.reset();
}

void Copy::start_anew() {
  QUORATE_CHECK(!loading() && !partial_);
  QUORATE_PROBE("copy_started_anew");
  flush(false);
  identity_.log_proofs.push_back({.copy = id(),
                                  .complete = true,
                                  .synced = !unmarked(),
                                  .alone = identity_.alone,
                                  .unmarked = unmarked()});
  identity_.copy = CopyId(random_.nonzero());
  loaded_ = {};
  write(log::Began{identity_});
  began_failed_ = false;
  began_ = flush(true);
}

void Copy::reread() {
  QUORATE_CHECK(!loading() && !partial_ && shelved());
  QUORATE_PROBE("old_files_reread");
  reread_after_ = flush(true);
}

std::optional<Holding> Copy::shelved() const {
  if (partial_ && whole_) return Holding{Holding::State::kShelved, stream_.shard, stream_.position()};
  return partial_ || !stream_.shard || reread_after_ ? on_disk_ : std::nullopt;
}

// Beyond the data's size a full copy is cheaper. A few seconds more matter only while writes are refused.
std::uint64_t Copy::longest_replay(bool urgent) const {
  return std::max<std::uint64_t>(stream_.dataset.snapshot_bytes(),
                                 options_.compact_after_bytes * (urgent ? 1 : 8));
}

Offset Copy::reach() const {
  const auto back = [&](std::uint64_t bytes) { return Offset(end().value - std::min(end().value, bytes)); };
  return std::min(std::max(stream_.backlog.start(), back(options_.backlog_bytes)),
                  std::max(log_index_.start().value_or(end()), back(longest_replay(needs_a_copy_))));
}

void Copy::count_copies(const View& view) {
  absent_copies_ = view.copies - std::min<std::size_t>(view.copies, view.in_sync.size());
  tail_.set_to_be_laid(view.lay.has_value());
  needs_a_copy_ = view.in_sync.size() < view.min_copies;
  thrift_.physical_sectors = true;
  // F4: a shard's only log proves nothing if it looks frayed.
  thrift_.blank_end = view.in_sync.size() < 2 && !QUORATE_BROKEN("F4_blank_end");
}

void Copy::tend_old_log(Instant now) {
  retention_.count_absent(absent_copies_, end());
  if (retention_.keeps() &&
      (!whole_ || retention_.missed(end()) > longest_replay(false) || !compaction_.has_room_for_old_log()))
    retention_.give_up();
  const bool for_feeds = stream_.marks.followed() && whole_ && compaction_.has_room_for_old_log();
  disk_.keep_old_log(retention_.keeps() || for_feeds);
  if (for_feeds && !retention_.keeps()) disk_.trim_old_log(feed_window_.start(log_end_, now));
  log_index_.trim(disk_.old_log().start);
}

void Copy::start_snapshot_if_due(Instant now) {
  using Due = CompactionPolicy::Due;
  awaits_turn_ = false;
  if (!snapshotter_.idle() || partial_ || now < snapshot_after_) return;
  if (!whole_ && !stream_.shard && !free_disk_) return;
  const Due due = !whole_ || compaction_asked_ ? Due::kAtOnce : compaction_.due(now);
  awaits_turn_ = due == Due::kInTurn && !has_turn_;
  if (due == Due::kNo || awaits_turn_) return;
  const bool routine = whole_ && !compaction_asked_;
  begin_snapshot(true);
  if (routine) compaction_.expect_more_log(now);
}

void Copy::begin_snapshot(bool walk) {
  compaction_asked_ = has_turn_ = false;
  compaction_.began();
  flush(false);
  std::string buffered;
  stream_.backlog.copy(stream_.applied, end(), buffered);
  const log::SnapshotStart start{
      identity_, stream_.shard,      stream_.history,          stream_.applied,     commit_to_log(),
      buffered,  log_index_.spans(), stream_.marks.followed(), stream_.marks.owed()};
  snapshotter_.begin(stored(start), walk);
  tail_.snapshot_began();
}

void Copy::note_spliced(const Spliced& outcome) {
  if (spliced_.size() == kMaxSpliced) spliced_.erase(spliced_.begin());
  spliced_.push_back(outcome);
}

void Copy::follow(ShardId shard, const History& history, Offset end) {
  QUORATE_CHECK(!partial_ && (end >= stream_.applied || QUORATE_BROKEN("S5_diverged")));
  flush(false);
  if (end < this->end()) QUORATE_PROBE("tail_cut");
  if (end < stream_.applied) {  // Only with S5 broken on purpose.
    stream_.backlog.restart(end);
    stream_.applied = end;
  }
  stream_.backlog.cut(end);
  stream_.commit = std::min(stream_.commit, end);
  stream_.shard = shard;
  stream_.history = history;
  logged_ = end;
  logged_commit_ = std::min(logged_commit_, end);
  lone_writes_.reset();
  log_index_.cut(end);
  stream_.marks.cut(end);
  synced_ = std::min(synced_, end);
  for (auto& [mark, offset] : syncing_) offset = std::min(offset, end);
  identity_.log_proofs.clear();
  spliced_.clear();
  write(log::Adopted{shard, history, end});
  disk_.forget_earlier_rings();
}

bool Copy::lead(ShardId shard, Tenure tenure) {
  if (!QUORATE_BROKEN("S5_apply") && !stream_.apply_through(end())) return false;
  History history = stream_.history;
  const CopyId predecessor = history.latest_primary();
  if (predecessor != id() && std::ranges::count(log_proofs(), predecessor, &LogProof::copy) == 0)
    received_ = stream_.applied;  // Any half of an entry beyond that is cut.
  history.begin(tenure, id(), stream_.applied);
  inherited_ = stream_.applied;
  std::optional<LoneWrites> still_lone = std::move(lone_writes_);
  follow(shard, history, stream_.applied);
  lone_writes_ = std::move(still_lone);
  // An empty entry opens the tenure. Without it, a log that has confirmed this tenure's reads could count as
  // older than one that holds an unconfirmed write of the tenure before (S14).
  std::string opening;
  end_entry(opening, begin_entry(opening, kLibrarySlot));
  if (!QUORATE_BROKEN("S14_opening_entry")) buffer(opening);
  return true;
}

void Copy::discard(CopyId id, bool free_disk) {
  if (whole_ && stream_.position().tenure)
    on_disk_ = {Holding::State::kShelved, stream_.shard, stream_.position()};
  if (free_disk) on_disk_.reset();
  snapshotter_.cancel();
  write(log::Discarded{});
  dirty_keys_.reset();
  lone_writes_.reset();
  spliced_.clear();
  log_index_.clear();
  stream_.clear({});
  identity_ = {.copy = id, .syncs = identity_.syncs};
  partial_ = whole_ = false;
  free_disk_ = free_disk;
  logged_ = logged_commit_ = synced_ = received_ = in_snapshot_ = {};
  syncing_.clear();
}

void Copy::begin_rebuild(CopyId id, ShardId shard, const History& history, Offset from) {
  discard(id, false);
  ++counters_.rebuilds;
  stream_.backlog.restart(from);
  stream_.applied = logged_ = from;
  follow(shard, history, from);
  partial_ = true;
  begin_snapshot(false);
}

// The disk needs no repair. Loading applies nothing past the floor, so it never sees the tail that is cut
// here, and no snapshot that holds any of that has been published.
bool Copy::begin_repair(CopyId id, const History& history, Offset from) {
  if (!whole_ || from < std::max(repair_floor(), stream_.backlog.start()) ||
      stream_.applied - from > kLongestRepairedTail)
    return false;
  std::string tail;
  if (!QUORATE_BROKEN("N4_keys")) stream_.backlog.copy(from, stream_.applied, tail);
  dirty_keys_ = stream_.dataset.forget(tail);
  if (!dirty_keys_) return false;
  if (!QUORATE_BROKEN("N4_snapshot")) snapshotter_.cancel();
  stream_.applied = from;
  follow(*stream_.shard, history, from);
  identity_ = {.copy = id, .syncs = identity_.syncs};
  write(log::Began{identity_});
  partial_ = true;
  return true;
}

bool Copy::add_piece(std::string_view entries, Offset stamp) {
  if (!stream_.apply_through(stamp) || stream_.applied != stamp || !stream_.dataset.apply(entries))
    return false;
  if (!dirty_keys_) snapshotter_.add(entries);
  return true;
}

void Copy::end_rebuild() {
  partial_ = false;
  if (!std::exchange(dirty_keys_, nullptr)) snapshotter_.end();
}

void Copy::executed(std::string_view entries) {
  stream_.backlog.append(entries);
  stream_.applied = end();
}

void Copy::add_mark(const feed::Mark& mark) {
  std::string entry;
  feed::append_mark(entry, mark);
  stream_.marks.note(mark, end());
  executed(entry);
}

bool Copy::apply_committed() { return stream_.apply_through(stream_.commit); }

void Copy::set_alone(bool alone, bool contested) {
  if (!alone || (!contested && lone_writes_ && !lone_writes_->touch({}))) return lone_writes_.reset();
  if (lone_writes_) return;
  const Offset from = lone_from();
  std::string tail;
  const bool at_hand = from >= stream_.backlog.start();  // Otherwise a snapshot holds part of it.
  if (at_hand) stream_.backlog.copy(from, end(), tail);
  LoneWrites lone{from, at_hand ? stream_.dataset.keys_in(tail) : std::nullopt};
  if (!contested && !lone.touch({})) return;
  if (lone.keys) std::ranges::sort(*lone.keys);
  QUORATE_PROBE("lone_writes");
  lone_writes_ = std::move(lone);
}

bool Copy::add_lone_writes(std::string_view entries) {
  std::string of_keys;  // A script that a read has cached is no loss.
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (entry->slot < kSlotCount) of_keys += entry->whole;
  }
  const std::optional<std::vector<std::uint64_t>> added = stream_.dataset.keys_in(of_keys);
  std::optional<std::vector<std::uint64_t>>& keys = lone_writes_.value().keys;
  if (!added) keys.reset();
  if (keys) {
    const auto first = keys->insert(keys->end(), added->begin(), added->end());
    std::sort(first, keys->end());
    std::inplace_merge(keys->begin(), first, keys->end());
  }
  return !added || !added->empty();
}

Offset Copy::commit_to_log() const {
  return lone_writes_ && !QUORATE_BROKEN("N10_logged") ? std::min(stream_.commit, lone_writes_->from)
                                                       : stream_.commit;
}

// R4 and N10 go by the log's commit mark, and no later entry may come to carry it. No one waits for this
// record, and the empty entry that opens a tenure is not worth one.
void Copy::log_commit(Instant now) {
  if (std::exchange(resting_at_, end()) != end()) resting_since_ = now;
  if (now >= resting_since_ + kLogCommitAfter) mark_commit();
}

void Copy::mark_inherited() {
  if (logged_commit_ < inherited_) mark_commit();
}

void Copy::mark_commit() {
  const Offset mark = commit_to_log();
  if (mark <= logged_commit_ + kEntryHeaderSize || stream_.commit != logged_) return;
  logged_commit_ = mark;
  log::encode_head(head_, log::Appended{mark}, 0);
  disk_.append(head_, {});
  disk_.keep();
}

void Copy::write(const log::Record& record, std::string_view bytes, const Backlog::Chunk& owner) {
  log::encode_head(head_, record, bytes.size());
  log_end_ = disk_.append(head_, bytes, owner);
  // Keeping costs a pass over the bytes, and most batches that will be synced never need it.
  if (!identity_.syncs || !std::holds_alternative<log::Appended>(record)) disk_.keep();
}

LogMark Copy::flush(bool sync) {
  while (logged_ < end()) {
    const std::string_view bytes = stream_.backlog.read(logged_, end());
    const Offset from = std::exchange(logged_, logged_ + bytes.size());
    const LogMark log_from = log_end_;
    write(log::Appended{std::min(commit_to_log(), logged_)}, bytes, stream_.backlog.chunk(from));
    log_index_.appended(from, logged_, log_from, log_end_);
  }
  if (sync && sync_asked_ < log_end_) {
    synced();
    sync_asked_ = log_end_;
    syncing_.emplace_back(log_end_, logged_);
    disk_.request_sync();
  }
  return log_end_;
}

Offset Copy::synced() {
  for (; !syncing_.empty() && syncing_.front().first <= disk_.synced(); syncing_.pop_front()) {
    synced_ = syncing_.front().second;
  }
  return synced_;
}

// No reply waits for the mark to be set: if it reaches the disk, so has all that was logged before it.
bool Copy::follow_rule(AckAfter rule) {
  const bool syncs = rule == AckAfter::kDisk;
  if (syncs == identity_.syncs) return false;
  flush(false);
  identity_.syncs = syncs;
  disk_.set_ring_dispensable(false);
  write(log::Syncs{syncs});
  const LogMark end = flush(true);
  if (syncs) marked_at_ = end;
  if (!syncs && !QUORATE_BROKEN("N2_unmark")) unmarked_at_ = end;
  return true;
}

LogMark Copy::mark_alone(PauseId id) {
  flush(false);
  identity_.mark_alone(id);
  write(log::Alone{id});
  return flush(true);
}

LogMark Copy::mark_stopped() {
  snapshotter_.cancel();
  flush(false);
  write(log::Appended{std::min(commit_to_log(), logged_)});
  write(log::Stopped{});
  return flush(true);
}

}  // namespace quorate::replication
