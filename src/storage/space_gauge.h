// How much space the folder's disk has left. The snapshot's thread measures it, since that may block, and the
// data thread takes off what it has logged since.
#pragma once

#include <atomic>

#include "replication/disk.h"
#include "storage/file_system.h"

namespace quorate::storage {

// A file that is given up if a run starts on a full disk. With that space it can begin its log and be
// elected, and so pass on a tail that no other copy has.
inline const std::string kReserveName = "reserve";
inline constexpr std::uint64_t kReserveBytes = 1 << 20;

class SpaceGauge {
 public:
  explicit SpaceGauge(FileSystem& files);

  // A small disk needs small segments, since a compaction frees only whole ones.
  std::size_t fitting_segment(std::size_t wanted) const;

  // ---- The data thread. `logged` counts the log's bytes with their overhead. ----

  // True if the snapshot's thread should now be woken.
  bool becomes_due(std::uint64_t logged, Instant now);
  std::optional<replication::Disk::Space> space(std::uint64_t logged) const;

  // ---- The snapshot's thread ----

  bool due() const { return due_; }
  // `written` is the part of `logged` that the disk has. `as_good_as_free` is what an unfinished snapshot and
  // spare segments take. It makes the reserve once there is room.
  void measure(std::uint64_t written, std::uint64_t as_good_as_free);

 private:
  FileSystem& files_;
  const std::optional<FileSystem::Space> at_start_;
  const std::uint64_t margin_;
  bool reserved_ = false;
  Instant due_at_{};
  std::uint64_t due_at_logged_ = 0;
  std::atomic<bool> due_ = false;
  std::atomic<std::uint64_t> full_at_ = UINT64_MAX;  // How much may be logged in all. Unknown at first.
  std::atomic<std::uint64_t> reusable_ = 0;
};

}  // namespace quorate::storage
