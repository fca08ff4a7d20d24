#include "storage/segments.h"

#include <fmt/core.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>

namespace quorate::storage {

std::string Segment::name() const {
  return fmt::format("log-{:08}-{:016x}-{:016x}", number, start, ring.value);
}

std::vector<Segment> list_segments(FileSystem& files) {
  std::vector<Segment> all;
  for (const std::string& name : files.list()) {
    Segment segment;
    const int fields = std::sscanf(name.c_str(), "log-%" SCNu64 "-%" SCNx64 "-%" SCNx64, &segment.number,
                                   &segment.start, &segment.ring.value);
    if (fields == 3 && segment.name() == name) all.push_back(segment);
  }
  std::ranges::sort(all, {}, &Segment::number);
  return all;
}

std::vector<Segment> live_segments(const std::vector<Segment>& all, std::uint64_t start) {
  std::vector<Segment> live;
  for (auto segment = all.rbegin(); segment != all.rend(); ++segment) {
    if (!live.empty() && live.back().start <= start) break;
    if (live.empty() || segment->start < live.back().start) live.push_back(*segment);
  }
  std::ranges::reverse(live);
  return live;
}

}  // namespace quorate::storage
