// A real folder.
#pragma once

#include <filesystem>

#include "os/fd.h"
#include "storage/file_system.h"

namespace quorate::storage {

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::filesystem::path folder);

  std::vector<std::string> list() override;
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync_names() override;

 private:
  const std::filesystem::path folder_;
  const os::Fd fd_;
};

// Throws std::system_error. `flags` are open(2)'s; a new file is for its owner alone.
os::Fd open_file(const std::filesystem::path& path, int flags);
// The open file as a File. `name` is for errors.
std::unique_ptr<File> adopt_file(os::Fd fd, std::string name);
// Makes a new folder's own name durable, and those of the folders above it, which may be new too. It skips
// any that it cannot read or sync.
void sync_names_above(const std::filesystem::path& folder);

}  // namespace quorate::storage
