#include "storage/log_writer.h"

#include <algorithm>
#include <system_error>

#include "base/check.h"
#include "base/testing.h"

namespace quorate::storage {

LogWriter::LogWriter(FileSystem& files, SharedMemory& memory, const Options& options, const Signals& signals,
                     RingId ring)
    : files_(files),
      memory_(memory),
      options_(options),
      signals_(signals),
      ring_id_(ring),
      ring_(memory.create(ring, Ring::kHeaderBytes + options.ring_bytes)) {}

void LogWriter::start(LogResumption resumption) {
  resumption_ = std::move(resumption);
  segment_ = resumption_.segment;
  segment_.ring = ring_id_;
  end_ = drained_ = segment_.start + resumption_.carried.size();
  if (!resumption_.carried.empty()) {
    unsynced_.add(segment_.start, 0, {{resumption_.carried}}, ring_id_.value);
    std::string().swap(resumption_.carried);
  }
  ring_.start_at(end_);
  started_ = true;
}

std::uint64_t LogWriter::append(std::string_view head, std::string_view body) {
  const auto size = static_cast<std::uint32_t>(head.size() + body.size());
  const std::string_view prefix(reinterpret_cast<const char*>(&size), sizeof size);
  QUORATE_CHECK(prefix.size() + size <= ring_.capacity() * 3 / 4);
  end_ += prefix.size() + size;
  if (overflow_.empty() && ring_.push({prefix, head, body})) {
    announce();
  } else {
    QUORATE_PROBE("ring_full");
    overflow_.emplace_back(prefix).append(head).append(body);
    refill_ring();
  }
  return end_;
}

void LogWriter::refill_ring() {
  if (overflow_.empty()) return;
  room_wanted_ = true;
  while (!overflow_.empty() && ring_.push({overflow_.front()})) overflow_.pop_front();
  announce();
}

void LogWriter::announce() {
  if (ring_.head() < wake_at_.load()) return;
  wake_at_ = UINT64_MAX;
  signals_.wake_log();
}

void LogWriter::request_sync() {
  sync_wanted_ = end_;
  signals_.wake_log();
}

void LogWriter::forget_earlier_rings() {
  if (!std::exchange(earlier_rings_forgotten_, true)) forget_rings_ = true;
}

std::string LogWriter::failure() const {
  const std::lock_guard lock(failure_mutex_);
  return failure_;
}

void LogWriter::set_failure(std::string why) {
  const bool failing = !why.empty();
  {
    const std::lock_guard lock(failure_mutex_);
    failure_ = std::move(why);
  }
  if (failing_.exchange(failing) != failing) signals_.wake_data();
}

Instant LogWriter::step(Instant now) {
  if (!started_) return kNever;
  if (now < retry_at_) return retry_at_;
  bool busy = false;
  try {
    const std::uint64_t wanted = sync_wanted_;
    const bool sync_due = now >= sync_at_;
    busy = drain();
    if (!unsynced_.empty()) {
      sync_at_ = std::min(sync_at_, now + options_.sync_every);
      write();
      const bool large =
          unsynced_.bytes().size() >= options_.unsynced_bytes || unsynced_.end() >= options_.segment_bytes;
      if (wanted > synced_ || sync_due || large || failing()) sync();
    }
    if (failing()) set_failure({});
    if (sync_due || !busy) unsynced_.shrink();  // A burst has ended.
  } catch (const std::system_error& error) {
    QUORATE_PROBE("log_write_failed");
    set_failure(error.what());
    return retry_at_ = now + options_.retry_after;
  }
  if (forget_rings_.exchange(false)) {
    for (const RingId ring : resumption_.earlier_rings) memory_.remove(ring);
  }

  // While records flow they are drained on a timer, and the data thread makes no system call for them.
  const bool poll = busy && sync_wanted_ <= synced_;
  wake_at_ = drained_ + (poll ? ring_.capacity() / 4 : 1);
  if (ring_.head() >= wake_at_) return now;
  return poll ? std::min(sync_at_, now + options_.drain_every) : sync_at_;
}

bool LogWriter::drain() {
  const std::uint64_t head = ring_.head();
  if (head == drained_ || written_ < unsynced_.bytes().size()) return false;
  unsynced_.add(drained_, synced_, ring_.read(drained_, head), ring_id_.value);
  drained_ = head;
  return true;
}

// A run that crashed may have left its last bytes in the page cache alone. If its sync of them failed, the
// kernel counts them as written, so another sync is not enough.
void LogWriter::save_earlier_tail() {
  const LogResumption::Tail& tail = *resumption_.tail;
  const std::unique_ptr<File> file = files_.open(tail.file);
  std::string bytes(tail.to - tail.from, '\0');
  bytes.resize(file->read(tail.from, bytes));
  file->write(tail.from, bytes);
  file->sync();
  files_.remove(kUnfinishedSnapshotName);
  resumption_.tail.reset();
}

void LogWriter::write() {
  if (!file_) {
    if (resumption_.tail) save_earlier_tail();
    file_ = files_.create(segment_.name());
  }
  const std::string_view unwritten = unsynced_.bytes().substr(written_);
  if (unwritten.empty()) return;
  file_->write(unsynced_.at() + written_, unwritten);
  written_ += unwritten.size();
  ring_.free_to(drained_);
  if (room_wanted_.exchange(false)) signals_.wake_data();
}

void LogWriter::sync() {
  written_ = 0;  // Stays so if the sync fails, and then all of it is written again.
  file_->sync();
  if (unsynced_.at() == 0) files_.sync_names();
  unsynced_.restart(unsynced_.end());
  sync_at_ = kNever;
  ring_.set_synced(drained_);
  const std::uint64_t before = synced_.exchange(drained_);
  if (sync_wanted_ > before) signals_.wake_data();
  if (snapshot_waits_.exchange(false)) signals_.wake_snapshot();
  if (resumption_.old_ring) memory_.remove(std::exchange(resumption_.old_ring, {}));

  if (unsynced_.at() >= options_.segment_bytes) {
    file_.reset();
    unsynced_.restart(0);
    segment_ = {segment_.number + 1, drained_, ring_id_};
  }
}

void LogWriter::close() {
  if (!started_ || synced_ == end_) memory_.remove(ring_id_);
}

}  // namespace quorate::storage
