#include "tools/migrate/shard_migration.h"

#include <fmt/core.h>

#include <thread>

#include "os/clock.h"
#include "tools/migrate/comparison.h"

namespace quorate::migrate {
namespace {

constexpr Duration kShortestRound = 10ms;
constexpr Duration kShortestSlice = 100ms;  // Of a pass over the keys, between two rounds.
// Both sides are idle for a moment between slices, so those are longer when no changes or rate wait on them.
constexpr Duration kUnhurriedSlice = 500ms;
constexpr Duration kComplainEvery = 5s;
constexpr Duration kRetryAfter = 20ms;
constexpr std::size_t kStrayBatch = 2000;

}  // namespace

ShardMigration::ShardMigration(Job& job, SlotSet slots, ShardProgress& progress)
    : job_(job), slots_(std::move(slots)), progress_(progress) {
  enter(job.mode == Mode::kCompare ? Phase::kComparing : Phase::kCopying);
}

void ShardMigration::run() {
  for (Instant failing_since = kNever, next_complaint{}; !job_.stopping;) {
    try {
      step();
      failing_since = kNever;
    } catch (const client::Error& error) {
      failing_since = std::min(failing_since, os::now());
      if (os::now() >= next_complaint) {
        fmt::print(stderr, "Waiting for slots {:.40}: {}\n", slots_.text(), error.what());
        next_complaint = os::now() + kComplainEvery;
      }
      if (error.lasting || os::now() > failing_since + job_.patience)
        throw std::runtime_error(fmt::format("slots {:.80}: {}", slots_.text(), error.what()));
      after_failure();
      std::this_thread::sleep_for(kRetryAfter);
    }
  }
}

// A round of changes, and then as long again for the present pass.
void ShardMigration::step() {
  const Instant start = os::now();
  connect();
  catch_up();
  if (progress_.phase != Phase::kDone) {
    const Duration slice = feed_ || job_.max_rate != 0 ? kShortestSlice : kUnhurriedSlice;
    os::now() < rested_at_ ? std::this_thread::sleep_for(std::min(kShortestRound, rested_at_ - os::now()))
                           : advance(std::max(os::now() - start, slice));
    return;
  }
  std::this_thread::sleep_for(start + kShortestRound - os::now());
}

void ShardMigration::connect() {
  if (!source_) {
    source_.emplace(job_.from, slots_);
    check_history();
  }
  source_->check_map();
  if (job_.mode != Mode::kFollow) return;
  const Address& primary = source_->client().address();
  if (feed_ && feed_->primary() != primary) close_feed();
  if (feed_) return;
  feed_ = Feed::open(job_.from, primary, position_);
  if (position_ && !feed_->resumed())
    start_again("the source no longer has every change since the last that was read");
}

// Nothing is read from a new connection before this, since a key that seems absent is deleted at the target.
void ShardMigration::check_history() {
  const SourceHistory present(job_.from, source_->client());
  const bool same_process = history_ && present.same_process(*history_);
  // A cursor may mean nothing to another process, and the old feed may seem to be ahead of it.
  if (!same_process) {
    scan_ = {};
    close_feed();
  }
  const std::optional<FeedPosition> read = feed_ ? feed_->position() : position_;
  if (read) history_->reached(read->history, read->offset);
  // A server that nobody follows renames its stream when a replica first comes.
  const bool continues = !history_ || present.continues(*history_) || (same_process && !read);
  if (!continues && target_.was_written()) {
    throw std::runtime_error(
        fmt::format("slots {:.80} of the source may have lost their data, as in a restart or a recovery of "
                    "{}. The target "
                    "may have the only copy, so the migration has stopped, and has deleted none of it",
                    slots_.text(), source_->client().address().text()));
  }
  if (!continues) {
    feed_.reset();
    position_.reset();
    if (job_.mode != Mode::kCompare) start_again("the source has started afresh");
  }
  history_ = present;
}

void ShardMigration::close_feed() {
  if (feed_) position_ = std::exchange(feed_, nullptr)->position();
}

void ShardMigration::after_failure() {
  if (source_) job_.from.watcher()->in_trouble(source_->client().address());
  source_.reset();
  job_.from.watcher()->refresh();
  job_.to.watcher()->refresh();
  if (job_.mode != Mode::kCompare) copier_.after_failure();
  functions_due_ = true;
  // The copier repeats what was in flight, so its pass goes on. Any other begins anew, as does one with
  // suspects.
  if (progress_.phase != Phase::kCopying)
    enter(suspects_.empty() ? progress_.phase.load() : Phase::kComparing);
  suspects_.clear();
}

void ShardMigration::start_again(std::string_view why) {
  if (progress_.phase != Phase::kSweeping)
    fmt::print(stderr, "Copying slots {:.40} again: {}\n", slots_.text(), why);
  copier_.after_failure();
  functions_due_ = true;
  suspects_.clear();
  // A key that has a problem may be gone, and neither side would list it any more.
  for (const std::string& key : job_.progress.keys.subjects()) {
    if (slots_.contains(key_slot(key))) copier_.changed({key});
  }
  enter(Phase::kSweeping);
}

void ShardMigration::enter(Phase phase) {
  progress_.phase = phase;
  scan_ = {};
  if (phase == Phase::kSweeping || phase == Phase::kSeekingStrays) target_.begin_scan();
}

// One round: brings the target up to the moment at which it began.
void ShardMigration::catch_up() {
  const Instant start = os::now();
  copier_.begin_round();
  if (feed_) {
    const std::uint64_t end = source_->offset();
    try {
      feed_->read_until(end, *this);
    } catch (const client::Error&) {
      close_feed();
      throw;
    }
  }
  copier_.feed_caught_up();
  if (job_.mode != Mode::kCompare) {
    if (functions_due_) functions_.copy(*source_, target_);
    functions_due_ = false;
    copier_.copy_changed(*source_, progress_.current_as_of, job_.cutting_over);
    if (const std::uint64_t stops = job_.write_stops; stops != write_stops_seen_ && feed_hides_rereads()) {
      copier_.compare_pending_lists(*source_);
      copier_.copy_changed(*source_, progress_.current_as_of, job_.cutting_over);
      write_stops_seen_ = stops;
    }
    if (feed_hides_rereads()) progress_.pending_lists = copier_.pending_lists();
    if (target_.may_have_lost_writes())
      start_again("a primary of the target has failed, and may have lost writes");
  }
  for (const auto& [key, how] : std::exchange(suspects_, {}))
    job_.progress.keys.add(key, fmt::format("the key {} {}", shown_name(key), how));
  if (job_.comparisons.take(slots_) && progress_.phase >= Phase::kComparing) enter(Phase::kComparing);
  progress_.current_as_of = std::min(start, copier_.postponed_since());
}

void ShardMigration::key_changed(Change change) {
  if (!slots_.contains(key_slot(change.key))) return;
  ++job_.progress.changes;
  if (!suspects_.empty()) suspects_.erase(std::string(change.key));
  copier_.changed(std::move(change));
}

void ShardMigration::advance(Duration slice) {
  const Instant start = os::now(), until = start + slice;
  const std::uint64_t before = source_->bytes_read();
  const auto earned_at = [&] {
    const auto bytes = static_cast<double>(source_->bytes_read() - before);
    return start + Duration(job_.max_rate == 0 ? 0 : static_cast<std::int64_t>(bytes / job_.max_rate));
  };
  const auto scanned = [&](std::size_t count) {
    const double share = job_.max_rate * kShortestSlice.count() / Source::kBatchBytes;
    if (share > 0 && share < 1) count = 1 + static_cast<std::size_t>(share * static_cast<double>(count));
    Keys keys;
    while (keys.empty() && !scan_.done() && std::max(os::now(), earned_at()) < until) {
      keys = scan_.next(source_->client(), count);
      // A Quorate source also lists the slots that have left the shard.
      std::erase_if(keys, [&](const std::string& key) { return !slots_.contains(key_slot(key)); });
    }
    return keys;
  };
  switch (progress_.phase) {
    case Phase::kSweeping:
      while (!target_.scan_done() && os::now() < until) {
        for (const std::string& key : source_->absent(target_.scan(kStrayBatch))) copier_.changed({key});
      }
      if (target_.scan_done()) enter(Phase::kCopying);
      break;
    case Phase::kCopying:
      copier_.copy_scanned(*source_, scanned);
      if (scan_.done()) enter(Phase::kComparing);
      break;
    case Phase::kComparing:
      compare([&](std::size_t count) {
        Keys keys = scanned(count);
        job_.progress.keys_compared += keys.size();
        return keys;
      });
      if (scan_.done()) enter(Phase::kSeekingStrays);
      break;
    case Phase::kSeekingStrays:
      // The pass ends only in the step after its last, once a round has settled its suspects.
      if (target_.scan_done()) enter(Phase::kDone);
      while (!target_.scan_done() && os::now() < until) {
        Keys strays = source_->absent(target_.scan(kStrayBatch));
        compare([&](std::size_t) { return std::exchange(strays, {}); });
      }
      break;
    case Phase::kDone:
      break;
  }
  rested_at_ = earned_at();
}

void ShardMigration::compare(absl::FunctionRef<Keys(std::size_t)> next) {
  const auto no_offset = [](const std::string&) { return false; };
  source_->read(next, {}, no_offset, [&](const std::vector<Dump>& ours) {
    const std::vector<Dump> theirs = target_.read(ours);
    const std::int64_t now_ms = os::unix_micros() / 1000;
    for (std::size_t i = 0; i < ours.size(); ++i) {
      std::string how = difference(ours[i], theirs[i], now_ms, /*with_deliveries=*/!feed_hides_rereads());
      if (!how.empty() && !job_.progress.keys.contains(ours[i].key) && !copier_.postpones(ours[i].key))
        suspects_[ours[i].key] = std::move(how);
    }
  });
}

}  // namespace quorate::migrate
