#include "storage/log_writer.h"

#include <algorithm>
#include <system_error>

#include "base/check.h"
#include "base/testing.h"

namespace quorate::storage {

LogWriter::LogWriter(FileSystem& files, SharedMemory& memory, SpareSegments& spares, const Options& options,
                     const Signals& signals, RingId ring)
    : files_(files),
      memory_(memory),
      spares_(spares),
      options_(options),
      signals_(signals),
      ring_id_(ring),
      key_(files),
      shared_(memory.create(ring, SharedRing::kHeaderBytes + options.ring_bytes)),
      ring_(memory.create_private(options.ring_bytes)) {}

void LogWriter::start(const LogResumption& resumption) {
  segments_.emplace(files_, spares_, options_, resumption, ring_id_);
  old_ring_ = resumption.old_ring;
  earlier_rings_ = resumption.earlier_rings;
  started_at_ = resumption.segment.start;
  end_ = resumption.segment.start + resumption.carried.size();
  ring_.start_at(end_);
  shared_.start_at(end_);
}

std::uint64_t LogWriter::append(std::string_view head, std::string_view body,
                                const std::shared_ptr<char[]>& owner) {
  const auto size = static_cast<std::uint32_t>(head.size() + body.size());
  const std::string_view prefix(reinterpret_cast<const char*>(&size), sizeof size);
  QUORATE_CHECK(prefix.size() + size <= ring_.capacity() * 3 / 4);
  end_ += prefix.size() + size;
  refill_ring();
  if (!overflow_.empty() || !push({prefix, head, body})) {
    QUORATE_PROBE("ring_full");
    const std::string_view copied = owner ? "" : body;
    overflow_.push_back({std::string(prefix).append(head).append(copied), body.substr(copied.size()), owner});
  }
  if (writer_ == Writer::kNone && filling() && !failing()) hand_to_thread();
  return end_;
}

bool LogWriter::push(std::initializer_list<std::string_view> parts) {
  const std::optional<std::uint64_t> end = ring_.stage(parts);
  if (!end) return false;
  shared_.extend(ring_, *end);
  ring_.advance_to(*end);
  return true;
}

// Until the key is in the folder, only a sync can keep a record.
std::uint64_t LogWriter::keep() {
  if (!shared_.encrypted()) return ring_.head();
  if (!key_.saved()) {
    sync_wanted_ = end_;
    return std::max(shared_.kept(), synced());
  }
  if (!QUORATE_BROKEN("S14_ring_not_kept")) shared_.keep(ring_, key_, ring_id_);
  return ring_.head();
}

void LogWriter::encrypt_ring() {
  if (!segments_ || shared_.encrypted()) return;
  shared_.encrypt(key_, ring_id_);
  if (!key_.saved()) signals_.wake_log();
}

void LogWriter::refill_ring() {
  while (!overflow_.empty() && push({overflow_.front().copied, overflow_.front().shared}))
    overflow_.pop_front();
}

// Other writes wait for the turn's end, by when more may have gathered.
void LogWriter::request_sync() {
  sync_wanted_ = end_;
  if (writer_ == Writer::kNone && !failing() && segments_->instant()) begin_write();
}

void LogWriter::begin_turn() {
  if (writer_ == Writer::kKernel) poll_write();
  refill_ring();
}

Instant LogWriter::end_turn(Instant now) {
  if (!segments_ || writer_ != Writer::kNone) return kNever;
  segments_->set_thrift(thrift_);
  const bool must_move = segments_->must_leave_spare();
  if (synced_ == end_ && !must_move) return kNever;
  write_at_ = std::min(write_at_, now + (failing() ? options_.retry_after : options_.sync_every));
  const bool urgent = sync_wanted_ > synced_ || filling() || !overflow_.empty() || must_move;
  if (now < write_at_ && (failing() || !urgent)) return write_at_;
  begin_write();
  return writer_ == Writer::kNone ? now : kNever;
}

void LogWriter::begin_write() {
  refill_ring();
  write_at_ = kNever;
  writing_to_ = ring_.head();
  if (failing() || !segments_->begin_write(ring_.read(ring_.tail(), writing_to_))) return hand_to_thread();
  QUORATE_PROBE("log_written_without_a_thread");
  writer_ = Writer::kKernel;
  poll_write();
}

// The log's thread repeats a write that failed, and learns why.
void LogWriter::poll_write() {
  const std::optional<bool> written = segments_->poll_write();
  if (!written) return;
  if (!*written) return hand_to_thread();
  note_synced(writing_to_);
  writer_ = Writer::kNone;
}

void LogWriter::hand_to_thread() {
  write_at_ = kNever;
  writer_ = Writer::kThread;
  signals_.wake_log();
}

void LogWriter::note_synced(std::uint64_t position) {
  shared_.note_synced(position);
  ring_.free_to(position);
  synced_ = position;
  if (snapshot_waits_.exchange(false)) signals_.wake_snapshot();
}

void LogWriter::forget_earlier_rings() {
  if (std::exchange(earlier_rings_forgotten_, true)) return;
  forget_rings_ = true;
  signals_.wake_log();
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
  failing_ = failing;
}

void LogWriter::step() {
  if (writer_ == Writer::kThread) {
    try {
      write_until_room();
    } catch (const std::system_error& error) {
      QUORATE_PROBE("log_write_failed");
      set_failure(error.what());
    }
    writer_ = Writer::kNone;
    signals_.wake_data();
  }
  if (shared_.encrypted() && !key_.saved()) save_key();
  if (!forget_rings_.exchange(false)) return;
  for (const RingId ring : earlier_rings_) memory_.remove(ring);
}

void LogWriter::save_key() {
  try {
    key_.save();
    signals_.wake_data();
  } catch (const std::system_error&) {
    QUORATE_PROBE("ring_key_not_saved");  // The next step tries again.
  }
}

void LogWriter::write_until_room() {
  if (filling() && !std::exchange(heavily_used_, true)) memory_.expect_heavy_use();
  for (;; signals_.wake_data()) {
    const std::uint64_t head = ring_.head();
    // A whole segment's worth that a snapshot will replace shares no file with what follows the snapshot.
    const std::uint64_t start = snapshot_start_;
    const bool splits =
        start < head && start >= ring_.tail() + std::max(options_.segment_bytes, options_.small_block_bytes);
    const std::uint64_t end = splits ? start : head;
    segments_->write(ring_.read(ring_.tail(), end));
    note_synced(end);
    if (failing()) set_failure({});
    if (old_ring_) memory_.remove(std::exchange(old_ring_, {}));
    if (!splits && !filling()) return;
  }
}

void LogWriter::close() {
  if (!segments_ || synced_ == end_) memory_.remove(ring_id_);
}

}  // namespace quorate::storage
