#include "replication/log_replay.h"

#include "base/testing.h"

namespace quorate::replication {

std::string_view LogReplay::read(Offset from) {
  const auto held = [&] { return start_ <= from && from < start_ + bytes_.size(); };
  if (!held() && fetching_ && cursor_->ready()) collect();
  const Offset next = held() ? start_ + bytes_.size() : from;
  if (!fetching_ && !failed_ && next < copy_->stream().backlog.start()) fetch(next);
  return held() ? std::string_view(bytes_).substr(from - start_, copy_->options().frame_bytes)
                : std::string_view();
}

void LogReplay::fetch(Offset from) {
  const std::optional<LogIndex::Span> span = copy_->log_index().find(from);
  failed_ = !span;
  if (failed_) return;
  if (copy_->disk().synced() < span->log_to) {
    copy_->flush(true);
    return;
  }
  cursor_->fetch(span->log_from, span->log_to);
  fetching_ = span;
}

void LogReplay::collect() {
  const LogIndex::Span span = *std::exchange(fetching_, std::nullopt);
  start_ = span.from;
  bytes_.clear();
  while (const std::optional<std::string_view> bytes = cursor_->next_record()) {
    const std::optional<log::Record> record = from_stored<log::Record>(*bytes);
    if (!record) break;
    if (const auto* appended = std::get_if<log::Appended>(&*record)) bytes_ += appended->bytes;
  }
  failed_ = bytes_.size() < span.to - span.from;
  bytes_.resize(failed_ ? 0 : span.to - span.from);
  if (!failed_) return;
  QUORATE_PROBE("log_replay_failed");
  copy_->log_index().trim(span.log_to);  // So that the follower's next try takes a full copy.
}

}  // namespace quorate::replication
