#include "replication/log_index.h"

#include <algorithm>

namespace quorate::replication {

void LogIndex::appended(Offset offset, Offset end, LogMark from, LogMark to) {
  if (spans_.empty() || !open_) spans_.push_back({.from = offset, .log_from = from});
  Span& last = spans_.back();
  last.to = end;
  last.log_to = to;
  open_ = last.to - last.from < span_bytes_;
}

void LogIndex::cut(Offset end) {
  while (!spans_.empty() && spans_.back().from >= end) spans_.pop_back();
  if (!spans_.empty()) spans_.back().to = std::min(spans_.back().to, end);
  open_ = false;
}

void LogIndex::restore(const std::vector<Span>& spans) {
  spans_.assign(spans.begin(), spans.end());
  open_ = false;
}

void LogIndex::trim(LogMark start) {
  while (!spans_.empty() && spans_.front().log_from < start) spans_.pop_front();
}

std::optional<LogIndex::Span> LogIndex::find(Offset offset) const {
  const auto span = std::ranges::upper_bound(spans_, offset, {}, &Span::to);
  return span != spans_.end() && span->from <= offset ? std::optional(*span) : std::nullopt;
}

}  // namespace quorate::replication
