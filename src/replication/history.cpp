#include "replication/history.h"

#include <algorithm>

#include "base/entry.h"

namespace quorate::replication {

void History::begin(Tenure tenure, CopyId primary, Offset start) {
  std::erase_if(eras_, [&](const Era& era) { return era.start >= start; });
  if (eras_.size() == kMaxEras) eras_.erase(eras_.begin());
  eras_.push_back({tenure, primary, start});
}

Position History::position(Offset end) const {
  Position position{{}, end};
  for (const Era& era : eras_) {
    if (era.start < end) position.tenure = era.tenure;
  }
  return position;
}

bool History::has_writes(Offset from, Offset to) const {
  const std::size_t openings =
      std::ranges::count_if(eras_, [&](const Era& era) { return from <= era.start && era.start < to; });
  return to > from + kEntryHeaderSize * openings;
}

Offset History::end_of(std::size_t era, Offset end) const {
  return era + 1 < eras_.size() ? std::min(eras_[era + 1].start, end) : end;
}

Offset History::shared(Offset end, const History& other, Offset other_end) const {
  Offset shared;
  for (std::size_t mine = 0; mine < eras_.size(); ++mine) {
    for (std::size_t theirs = 0; theirs < other.eras_.size(); ++theirs) {
      if (eras_[mine].fields() != other.eras_[theirs].fields()) continue;
      shared = std::max(shared, std::min(end_of(mine, end), other.end_of(theirs, other_end)));
    }
  }
  return shared;
}

bool History::valid() const {
  const auto disordered = [](const Era& first, const Era& second) { return first.start >= second.start; };
  return eras_.size() <= kMaxEras && std::ranges::adjacent_find(eras_, disordered) == eras_.end();
}

}  // namespace quorate::replication
