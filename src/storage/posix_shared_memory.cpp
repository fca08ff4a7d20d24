#include "storage/posix_shared_memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

#include "base/check.h"
#include "storage/posix_file.h"

namespace quorate::storage {
namespace {

constexpr std::string_view kPrefix = "quorate-ring-";
constexpr std::size_t kPathBytes = 4096;

// The ring's file, if it is this user's own: anyone may put files on tmpfs.
os::Fd open_own(const std::filesystem::path& path) {
  os::Fd fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat status {};
  const bool own =
      fd && ::fstat(fd.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == ::geteuid();
  return own ? std::move(fd) : os::Fd();
}

bool run_is_dead(const os::Fd& fd) { return ::flock(fd.get(), LOCK_SH | LOCK_NB) == 0; }

}  // namespace

PosixSharedMemory::PosixSharedMemory(std::filesystem::path ring_folder, const std::filesystem::path& folder)
    : ring_folder_(std::move(ring_folder)), folder_(std::filesystem::canonical(folder)) {
  const auto gone = [](const std::string& owner) {
    return ::access(owner.c_str(), F_OK) != 0 && errno == ENOENT;
  };
  for (const RingId ring : dead_rings(gone)) remove(ring);
}

PosixSharedMemory::~PosixSharedMemory() {
  if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
}

std::filesystem::path PosixSharedMemory::path_of(RingId ring) const {
  return ring_folder_ / fmt::format("{}{:016x}", kPrefix, ring.value);
}

std::span<char> PosixSharedMemory::create(RingId ring, std::size_t size) {
  QUORATE_CHECK(mapping_.empty() && folder_.size() < kPathBytes);
  const std::filesystem::path path = path_of(ring);
  const std::string doing = fmt::format("making a ring of {} bytes at {}", size, path.string());
  const os::Fd fd = open_file(path, O_RDWR | O_CREAT | O_EXCL);
  try {
    // A lock on the mapped description would last until a dead run's whole memory had been freed.
    lock_ = open_file(path, O_RDONLY);
    os::checked(::flock(lock_.get(), LOCK_EX), doing);
    // With the pages reserved now, a full tmpfs cannot kill the process later with SIGBUS.
    os::checked(::fallocate(fd.get(), 0, 0, static_cast<off_t>(kPathBytes + size)), doing);
    os::checked(::pwrite(fd.get(), folder_.data(), folder_.size(), 0), doing);
    void* start = ::mmap(nullptr, kPathBytes + size, PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0);
    os::checked(start == MAP_FAILED ? -1 : 0, doing);
    mapping_ = {static_cast<char*>(start), kPathBytes + size};
  } catch (const std::system_error&) {
    remove(ring);
    throw;
  }
  return mapping_.subspan(kPathBytes);
}

std::string PosixSharedMemory::read(RingId ring) {
  os::Fd fd = open_own(path_of(ring));
  if (!fd || !run_is_dead(fd)) return {};
  const std::unique_ptr<File> file = adopt_file(std::move(fd), path_of(ring));
  std::string region(std::max(file->size(), kPathBytes) - kPathBytes, '\0');
  region.resize(file->read(kPathBytes, region));
  return region;
}

void PosixSharedMemory::remove(RingId ring) { ::unlink(path_of(ring).c_str()); }

std::vector<RingId> PosixSharedMemory::list() {
  return dead_rings([&](const std::string& owner) { return owner == folder_; });
}

void PosixSharedMemory::remove_all_but(RingId ring) {
  for (const RingId other : list()) {
    if (other != ring) remove(other);
  }
}

std::vector<RingId> PosixSharedMemory::dead_rings(
    const std::function<bool(const std::string& folder)>& wanted) const {
  std::vector<RingId> rings;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(ring_folder_, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kPrefix)) continue;
    const os::Fd fd = open_own(entry->path());
    std::array<char, kPathBytes + 1> owner{};
    if (!fd || ::pread(fd.get(), owner.data(), kPathBytes, 0) <= 0 || owner[0] == '\0') continue;
    if (wanted(owner.data()) && run_is_dead(fd))
      rings.emplace_back(std::strtoull(&name[kPrefix.size()], nullptr, 16));
  }
  return rings;
}

}  // namespace quorate::storage
