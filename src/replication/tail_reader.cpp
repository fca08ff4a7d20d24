#include "replication/tail_reader.h"

namespace quorate::replication {

TailReader::Step TailReader::read(Offset from, std::string& out) {
  if (!fetching_) {
    fetching_ = copy_.tail().find(from);
    if (!fetching_) return Step::kFailed;
    cursor_->fetch(fetching_->log_from, std::min(fetching_->log_to, copy_.disk().synced()));
  }
  if (!cursor_->ready()) return Step::kWaiting;

  const LogIndex::Span span = *std::exchange(fetching_, std::nullopt);
  std::string bytes;
  while (const std::optional<std::string_view> next = cursor_->next_record()) {
    const std::optional<log::Record> record = from_stored<log::Record>(*next);
    if (!record) break;
    if (const auto* grew = std::get_if<log::TailGrew>(&*record)) bytes += grew->bytes;
  }
  const Offset to = std::min(span.to, end_);
  if (bytes.size() < to - span.from) return Step::kFailed;
  out.append(bytes, from - span.from, to - from);
  return Step::kRead;
}

}  // namespace quorate::replication
