// Rings as files on tmpfs. Each is locked while its run lives, and begins with its owner: the path of the
// node's folder and the node's id. Nodes in different containers may share a ring folder and even a path, so
// a node takes for its own only a ring that has both, or that its log names. Of the others, it removes only a
// dead one that calls itself dispensable, and whose folder is not in sight.
#pragma once

#include <filesystem>
#include <optional>

#include "os/fd.h"
#include "storage/file_system.h"

namespace quorate::storage {

class PosixSharedMemory final : public SharedMemory {
 public:
  // Throws std::runtime_error unless `ring_folder` is held in memory. A ring that could outlive its kernel
  // might be an older state of itself, and would prove nothing.
  PosixSharedMemory(std::filesystem::path ring_folder, const std::filesystem::path& folder,
                    const NodeId& node);
  ~PosixSharedMemory() override;

  std::span<char> create(RingId ring, std::size_t size) override;
  std::span<char> create_private(std::size_t size) override;
  void expect_heavy_use() override;
  std::string read(RingId ring) override;
  std::vector<RingId> list() override;
  void remove(RingId ring) override;

 private:
  std::filesystem::path path_of(RingId ring) const;
  void tidy_orphans() const;

  const std::filesystem::path ring_folder_;
  const std::string owner_;
  RingId ring_;  // This run's.
  os::Fd lock_;
  std::span<char> mapping_;
  std::span<char> reserved_;
  std::span<char> private_;  // Within that.
};

// Counts this user's nodes that are running with their rings in a folder, whatever their cluster. Other
// programs may keep any number of files there, so it goes in short steps.
class NodeCount {
 public:
  // Both throw std::system_error.
  explicit NodeCount(const std::filesystem::path& ring_folder) : next_(ring_folder) {}
  // The count, once it is done.
  std::optional<unsigned> step();

 private:
  std::filesystem::directory_iterator next_;
  unsigned count_ = 0;
};

}  // namespace quorate::storage
