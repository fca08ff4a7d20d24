#include "replication/stream.h"

#include <algorithm>

namespace quorate::replication {

Stream::Stream(const Options& options, Dataset& data)
    : dataset(data), backlog(options.frame_bytes), spare_bytes_(options.idle_backlog_bytes) {}

bool Stream::apply_through(Offset limit) {
  limit = std::min(limit, end());
  std::string scratch;
  while (applied < limit) {
    const std::string_view entries = backlog.entries(applied, limit, scratch);
    if (entries.empty()) break;
    if (!dataset.apply(entries)) return false;
    applied = applied + entries.size();
  }
  return true;
}

void Stream::trim(Offset needed) {
  const Offset spare{commit.value - std::min<std::uint64_t>(commit.value, spare_bytes_)};
  backlog.trim(std::min({needed, applied, spare}));
}

void Stream::clear(Offset at) {
  dataset.clear();
  shard.reset();
  history = {};
  backlog.restart(at);
  applied = at;
  commit = {};
}

}  // namespace quorate::replication
