#include "storage/snapshot_writer.h"

#include <algorithm>
#include <cmath>
#include <system_error>

#include "storage/compression.h"

namespace quorate::storage {
namespace {

constexpr std::size_t kParcelBytes = 1 << 20;
constexpr std::size_t kParcelsAtOnce = 6;

}  // namespace

SnapshotWriter::SnapshotWriter(FileSystem& files, LogWriter& log, SpareSegments& spares, SpaceGauge& gauge,
                               const Options& options, const Signals& signals, std::uint64_t log_start,
                               std::uint64_t bytes)
    : files_(files),
      log_(log),
      spares_(spares),
      gauge_(gauge),
      options_(options),
      signals_(signals),
      published_start_(log_start),
      published_bytes_(bytes),
      old_log_start_(log_start) {}

void SnapshotWriter::replace_job(Fate fate) {
  const std::lock_guard lock(mutex_);
  job_ = {.number = job_.number + 1, .log_start = log_.end(), .overhead = log_.overhead()};
  queued_bytes_ = 0;
  fate_ = fate;
}

void SnapshotWriter::begin() {
  log_.note_snapshot_start();
  replace_job(Fate::kWriting);
}

void SnapshotWriter::cancel() {
  replace_job(Fate::kNone);
  signals_.wake_snapshot();
}

void SnapshotWriter::add(Piece piece) {
  bool fills_batch = false;
  {
    const std::lock_guard lock(mutex_);
    if (fate_ != Fate::kWriting) return;
    const std::size_t before = queued_bytes_.fetch_add(piece.bytes.size());
    fills_batch = before < batch_bytes() && queued_bytes_ >= batch_bytes();
    job_.pieces.push_back(std::move(piece));
  }
  if (fills_batch) signals_.wake_snapshot();
}

bool SnapshotWriter::has_room() const { return queued_bytes_ < options_.queued_piece_bytes; }

void SnapshotWriter::publish() {
  {
    const std::lock_guard lock(mutex_);
    job_.publish_after = log_.end();
  }
  log_.request_sync();
  signals_.wake_snapshot();
}

void SnapshotWriter::keep_old_log(bool keep) {
  if (keeps_old_log_ == keep) return;
  keeps_old_log_ = keep;
  // A snapshot that is being published may have seen the old value.
  if (!keep && (fate_ == Fate::kWriting || old_log_space_ != 0)) signals_.wake_snapshot();
}

void SnapshotWriter::trim_old_log(std::uint64_t start) {
  if (trimmed_to_ == start) return;
  trimmed_to_ = start;
  if (old_log_space_ != 0) signals_.wake_snapshot();
}

std::uint64_t SnapshotWriter::wanted_start() const {
  return keeps_old_log_ ? std::min(log_start(), std::max<std::uint64_t>(trimmed_to_, old_log_start_))
                        : log_start();
}

void SnapshotWriter::found_old_log(const replication::Disk::OldLog& found) {
  keeps_old_log_ = true;
  old_log_start_ = found.start.value;
  old_log_space_ = found.space;
}

void SnapshotWriter::step() {
  for (;;) {
    if (old_log_space_ != 0 && (!keeps_old_log_ || wanted_start() > old_log_start_)) {
      remove_old_log();
      measure_space();
    }
    // Spares already count as free space. The log may not have started yet, and nothing can be measured then.
    while (spares_.trim()) continue;
    if (gauge_.due()) measure_space();
    std::unique_lock lock(mutex_);
    if (number_ != job_.number) {
      number_ = job_.number;
      lock.unlock();
      abandon_file();
      continue;
    }
    if (fate_ != Fate::kWriting) return;
    const std::uint64_t log_start = job_.log_start;
    const std::uint64_t overhead = job_.overhead;
    if (job_.pieces.empty() && parcels_.empty()) {
      if (!job_.publish_after) return;
      log_.wake_snapshot_after_sync();
      if (log_.synced() < *job_.publish_after) return;
    }
    const bool was_full = !has_room();
    const bool takes = !job_.pieces.empty() && parcels_.size() < kParcelsAtOnce;
    const bool worth_a_thread = takes && take_parcel();
    lock.unlock();

    if (takes && was_full) signals_.wake_data();
    if (worth_a_thread) {
      parcels_.back().packed = std::async(&Parcel::pack, &parcels_.back());
      continue;
    }
    try {
      if (parcels_.empty()) {
        write({}, log_start);
        finish(log_start, overhead);
        continue;
      }
      Parcel& parcel = parcels_.front();
      parcel.packed.valid() ? parcel.packed.get() : parcel.pack();
      for (const Piece& piece : parcel.pieces) write(piece, log_start);
      parcels_.pop_front();
    } catch (const std::system_error&) {
      abandon_file();
      conclude(Fate::kFailed);
    }
  }
}

// Under the mutex. True if the parcel is full, and holds no huge value.
bool SnapshotWriter::take_parcel() {
  std::vector<Piece>& pieces = parcels_.emplace_back().pieces;
  std::size_t bytes = 0;
  do {
    bytes += pieces.emplace_back(std::move(job_.pieces.front())).bytes.size();
    job_.pieces.pop_front();
  } while (pieces.front().compress && bytes < kParcelBytes && !job_.pieces.empty());
  queued_bytes_ -= bytes;
  return pieces.front().compress && bytes >= kParcelBytes && bytes < options_.queued_piece_bytes;
}

void SnapshotWriter::Parcel::pack() {
  if (!pieces.front().compress) return;
  Compressor compressor;
  for (Piece& piece : pieces) {
    if (piece.compress) piece.bytes = compressor.frame_of(piece.bytes);
  }
}

void SnapshotWriter::write(const Piece& piece, std::uint64_t log_start) {
  if (!file_) {
    blocks_ = synced_size_ = 0;
    unwritten_.restart(0);
    file_ = files_.create(kUnfinishedSnapshotName);
  }
  const std::string_view payload = piece.bytes;
  unwritten_.add(blocks_++ + (piece.compress ? kCompressedBlock : 0), log_start, {&payload, 1}, 0);
  if (!payload.empty() && unwritten_.bytes().size() < batch_bytes()) return;
  file_->write(unwritten_.at(), unwritten_.bytes());
  unwritten_.restart(unwritten_.end());
  // One huge sync at the end would hold up the syncs of votes and of the log.
  if (payload.empty() || unwritten_.at() - synced_size_ >= options_.unsynced_bytes) {
    file_->sync();
    synced_size_ = unwritten_.at();
  }
}

void SnapshotWriter::finish(std::uint64_t log_start, std::uint64_t overhead) {
  files_.rename(kUnfinishedSnapshotName, kSnapshotName);
  files_.sync_names();
  file_.reset();
  published_bytes_ = unwritten_.at();
  unwritten_ = {};
  old_log_space_ += log_start + overhead - published_start_ - overhead_before_;
  published_start_ = log_start;
  overhead_before_ = overhead;
  named_durably_ = true;
  if (!keeps_old_log_) remove_old_log();
  conclude(Fate::kPublished);
}

void SnapshotWriter::remove_old_log() try {
  const std::uint64_t start = wanted_start();
  const std::uint64_t before = old_log_start_.exchange(start);
  // Headers and padding are taken to be spread evenly.
  const double share = start == log_start() ? 0
                                            : static_cast<double>(log_start() - start) /
                                                  static_cast<double>(log_start() - before);
  old_log_space_ = static_cast<std::uint64_t>(std::ceil(static_cast<double>(old_log_space_) * share));
  // The last run may have died just after it renamed its snapshot.
  if (!named_durably_) files_.sync_names();
  std::vector<Segment> replaced = list_segments(files_);
  const std::vector<Segment> live = live_segments(replaced, start);
  std::erase_if(replaced, [&](const Segment& segment) { return std::ranges::count(live, segment) != 0; });
  spares_.retire(replaced);
} catch (const std::system_error&) {
  // The next snapshot replaces them too.
}

void SnapshotWriter::conclude(Fate fate) {
  measure_space();
  {
    const std::lock_guard lock(mutex_);
    if (number_ != job_.number || fate_ != Fate::kWriting) return;
    job_.pieces.clear();
    queued_bytes_ = 0;
    fate_ = fate;
  }
  signals_.wake_data();
}

void SnapshotWriter::abandon_file() {
  unwritten_ = {};
  parcels_.clear();
  if (!std::exchange(file_, nullptr)) return;
  try {
    files_.remove(kUnfinishedSnapshotName);
  } catch (const std::system_error&) {
    // The next snapshot replaces it.
  }
}

}  // namespace quorate::storage
