#include "tools/backup/held_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>

#include "os/socket.h"
#include "storage/posix_file_system.h"

namespace quorate::tools {

namespace fs = std::filesystem;

HeldFiles::HeldFiles() : most_(os::raise_descriptor_limit() / 2) {}

const os::Fd* HeldFiles::hold(const fs::path& path) {
  const std::lock_guard lock(mutex_);
  if (const auto found = files_.find(path); found != files_.end()) return &found->second;
  if (files_.size() >= most_ || !fs::exists(path)) return nullptr;
  return &files_.emplace(path, storage::open_file(path, O_RDONLY)).first->second;
}

storage::BlockReader HeldFiles::read(const fs::path& path) {
  const os::Fd* const held = hold(path);
  return read_blocks(held != nullptr ? fs::path("/proc/self/fd") / std::to_string(held->get()) : path);
}

// The wait is for a removal, after which the file is found missing. If the file system has no locks, no
// following backup can be writing to it.
void HeldFiles::pin(const fs::path& path) {
  const std::lock_guard lock(mutex_);
  if (pins_.contains(path) || !fs::exists(path)) return;
  os::Fd file = storage::open_file(path, O_RDONLY);
  if (::flock(file.get(), LOCK_SH) == 0) pins_.emplace(path, std::move(file));
}

storage::BlockReader read_blocks(const fs::path& path) {
  storage::PosixFileSystem folder(path.parent_path(), storage::PosixFileSystem::Mode::kReadOnly);
  return {folder, path.filename(), 0};
}

bool remove_unless_pinned(const fs::path& path) {
  const os::Fd file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return false;
  fs::remove(path);
  return true;
}

}  // namespace quorate::tools
