// Rings as files on tmpfs. Each is locked while its run lives, and begins with the path of the folder it
// serves.
#pragma once

#include <filesystem>
#include <functional>

#include "os/fd.h"
#include "storage/file_system.h"

namespace quorate::storage {

class PosixSharedMemory final : public SharedMemory {
 public:
  // Removes the rings of dead runs whose folders are gone.
  PosixSharedMemory(std::filesystem::path ring_folder, const std::filesystem::path& folder);
  ~PosixSharedMemory() override;

  std::span<char> create(RingId ring, std::size_t size) override;
  std::string read(RingId ring) override;
  std::vector<RingId> list() override;
  void remove(RingId ring) override;
  void remove_all_but(RingId ring) override;

 private:
  std::filesystem::path path_of(RingId ring) const;
  // The rings of dead runs whose folder's path is `wanted`.
  std::vector<RingId> dead_rings(const std::function<bool(const std::string& folder)>& wanted) const;

  const std::filesystem::path ring_folder_;
  const std::string folder_;
  os::Fd lock_;
  std::span<char> mapping_;
};

}  // namespace quorate::storage
