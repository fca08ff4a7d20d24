// The names of a folder's files. The log is split into segments, none of which is ever cut or appended to by
// a later run: a newer segment replaces whatever older ones hold from its start on.
#pragma once

#include <string>
#include <vector>

#include "storage/file_system.h"

namespace quorate::storage {

inline const std::string kSnapshotName = "snapshot";
inline const std::string kUnfinishedSnapshotName = "snapshot.new";
inline const std::string kUnfinishedSegmentName = "log.new";
inline const std::string kSparePrefix = "spare-";

struct Segment {
  std::uint64_t number = 0;  // Higher is newer.
  std::uint64_t start = 0;   // Its first byte's place in the log.
  RingId ring;               // Of the run that wrote it.

  std::string name() const;
  friend bool operator==(const Segment&, const Segment&) = default;
};

// Every segment in the folder, oldest first.
std::vector<Segment> list_segments(FileSystem& files);
// Those of `all` that hold the log from `start` on.
std::vector<Segment> live_segments(const std::vector<Segment>& all, std::uint64_t start);

}  // namespace quorate::storage
