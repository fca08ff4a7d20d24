// A real folder.
#pragma once

#include <filesystem>

#include "os/fd.h"
#include "storage/posix_file.h"

namespace quorate::storage {

class PosixFileSystem final : public FileSystem {
 public:
  enum class Mode { kReadWrite, kReadOnly };  // For open().

  explicit PosixFileSystem(std::filesystem::path folder, Mode mode = Mode::kReadWrite,
                           os::AsyncWriter* writer = nullptr);

  std::vector<std::string> list() override;
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void set_aside(const std::vector<std::string>& names, const std::string& report) override;
  void remove(const std::string& name) override;
  void sync_names() override;
  std::optional<Space> space() override;
  void reserve(const std::string& name, std::uint64_t bytes) override;

 private:
  const std::filesystem::path folder_;
  const Mode mode_;
  const os::Fd fd_;
  os::AsyncWriter* const writer_;
};

// What set_aside() has left in a node's folder.
struct DamagedFiles {
  std::filesystem::path folder;
  std::string report;
};
std::optional<DamagedFiles> latest_damaged_files(const std::filesystem::path& folder);

// Makes a new folder's own name durable, and those of the folders above it, which may be new too. It skips
// any that it cannot read or sync.
void sync_names_above(const std::filesystem::path& folder);

// Of the disk that holds the folder. None if that has no known size. It may block.
std::optional<FileSystem::Space> space_of(const std::filesystem::path& folder);

}  // namespace quorate::storage
