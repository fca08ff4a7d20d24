#include "replication/feed/stream_tap.h"

#include "base/entry.h"

namespace quorate::feed {

std::string_view StreamTap::take(Offset limit) {
  const replication::Backlog& backlog = copy_.stream().backlog;
  const bool was_large = taken_ > 4 * copy_.options().frame_bytes;
  bytes_.erase(0, std::exchange(taken_, 0));
  if (was_large) bytes_.shrink_to_fit();

  const Offset from = read_end();
  if (from < limit && from >= backlog.start()) {
    replay_.reset();
    bytes_ += backlog.read(from, limit);
  } else if (from < limit) {
    bytes_ += (replay_ ? *replay_ : replay_.emplace(copy_)).read(from).substr(0, limit - from);
  }
  awaits_disk_ = from < limit && read_end() == from;

  const std::string_view all = std::string_view(bytes_).substr(0, std::max(limit, at_) - at_);
  for (std::string_view rest = all.substr(std::min(scanned_, all.size()));
       const std::optional<Entry> entry = take_entry(rest);) {
    const bool in_group = scanned_ > 0 ? entry->whole != kGroupClosing : entry->whole == kGroupOpening;
    scanned_ += entry->whole.size();
    if (!in_group) taken_ += std::exchange(scanned_, 0);
  }
  stuck_ = taken_ == 0;
  at_ = at_ + taken_;
  return all.substr(0, taken_);
}

}  // namespace quorate::feed
