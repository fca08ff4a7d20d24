// A node's folder on a disk of its own: ext4 on a loop device over a Drive. The node runs as it does
// anywhere, with direct I/O and io_uring. It needs root.
#pragma once

#include "drill/drive.h"

namespace quorate::drill {

// From now on, only this thread and the processes that it starts see what it mounts. So nothing outlives
// them. Returns the namespace that it has left.
os::Fd keep_mounts_private();

class TestDisk {
 public:
  TestDisk(const std::filesystem::path& folder, const os::Fd& outside);
  // Leaves an ordinary folder with the same files. The node must have ended.
  ~TestDisk();

  Drive& drive() { return drive_; }
  void sync();
  // Another file takes all the free space, or gives it back.
  void set_full(bool full);
  // For when the drive's power is off and the node has ended. Returns how many sectors were lost.
  std::size_t restart(std::uint64_t seed);

 private:
  void mount();
  void unmount();

  const std::filesystem::path folder_;
  const std::filesystem::path root_;  // Of its file system.
  Drive drive_;
  os::Fd device_;
};

}  // namespace quorate::drill
