#include "storage/posix_file_system.h"

#include <fcntl.h>

namespace quorate::storage {

void sync_names_above(const std::filesystem::path& folder) {
  for (auto path = std::filesystem::canonical(folder); path.has_relative_path();) {
    path = path.parent_path();
    ::fsync(os::Fd(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).get());
  }
}

PosixFileSystem::PosixFileSystem(std::filesystem::path folder, Mode mode, os::AsyncWriter* writer)
    : folder_(std::move(folder)),
      mode_(mode),
      fd_(open_file(folder_, O_RDONLY | O_DIRECTORY)),
      writer_(writer) {}

std::vector<std::string> PosixFileSystem::list() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder_))
    names.push_back(entry.path().filename());
  return names;
}

std::unique_ptr<File> PosixFileSystem::open(const std::string& name) {
  return adopt_file(open_file(folder_ / name, mode_ == Mode::kReadOnly ? O_RDONLY : O_RDWR), folder_ / name);
}

std::unique_ptr<File> PosixFileSystem::create(const std::string& name) {
  return adopt_file(open_file(folder_ / name, O_WRONLY | O_CREAT | O_TRUNC), folder_ / name, writer_);
}

void PosixFileSystem::rename(const std::string& from, const std::string& to) {
  std::filesystem::rename(folder_ / from, folder_ / to);
}

void PosixFileSystem::remove(const std::string& name) { std::filesystem::remove(folder_ / name); }

void PosixFileSystem::sync_names() { os::checked(::fsync(fd_.get()), folder_.string()); }

}  // namespace quorate::storage
