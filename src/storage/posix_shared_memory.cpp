#include "storage/posix_shared_memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

#include "base/check.h"
#include "os/pages.h"
#include "os/whole_file.h"
#include "storage/posix_file.h"
#include "storage/shared_ring.h"

namespace quorate::storage {
namespace {

constexpr std::string_view kPrefix = "quorate-ring-";
constexpr std::size_t kOwnerBytes = 4096;

// None if there is no such ring of this user's: anyone may put files on tmpfs.
os::Fd open_own(const std::filesystem::path& path) {
  struct stat status {};
  const bool own =
      ::lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == ::geteuid();
  if (!own) return {};
  const int fd = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK);
  return fd < 0 && errno == ENOENT ? os::Fd() : os::Fd(os::checked(fd, "reading " + path.string()));
}

bool run_is_dead(const os::Fd& fd) { return ::flock(fd.get(), LOCK_SH | LOCK_NB) == 0; }

os::Fd open_if_ring(const std::filesystem::path& path) {
  return path.filename().string().starts_with(kPrefix) ? open_own(path) : os::Fd();
}

template <typename Visit>
void for_each_own(const std::filesystem::path& ring_folder, Visit visit) {
  for (const auto& entry : std::filesystem::directory_iterator(ring_folder)) {
    if (const os::Fd fd = open_if_ring(entry.path())) visit(entry.path(), fd);
  }
}

// The other files are receipts.
bool holds_a_log(const os::Fd& fd) {
  return std::cmp_greater(::lseek(fd.get(), 0, SEEK_END), 2 * kOwnerBytes);
}

std::string owner_of(const os::Fd& ring) {
  std::string owner(kOwnerBytes, '\0');
  if (::pread(ring.get(), owner.data(), owner.size(), 0) < 0) owner.clear();
  return owner;
}

// A dead run's ring may still be needed, though its folder is not in sight. But what it has synced is zeros,
// and a hole reads the same.
void shrink_if_dead(const std::filesystem::path& path, const os::Fd& fd) {
  if (!holds_a_log(fd) || !run_is_dead(fd)) return;
  const os::Fd writable(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  std::array<char, kOwnerBytes> page{};
  for (off_t at = 0; std::cmp_equal(::pread(writable.get(), page.data(), page.size(), at), page.size());
       at += page.size()) {
    if (page == decltype(page){})
      ::fallocate(writable.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, page.size());
  }
}

bool is_dispensable(const os::Fd& fd) {
  alignas(std::uint64_t) std::array<char, SharedRing::kHeaderBytes> header{};
  return ::pread(fd.get(), header.data(), header.size(), kOwnerBytes) > 0 && SharedRing(header).dispensable();
}

bool folder_is_gone(const std::string& folder, std::string_view node) {
  try {
    return !os::read_file_if_present(folder + "/node-id").value_or("").starts_with(node);
  } catch (const std::system_error&) {
    return false;
  }
}

void* map(std::size_t size, int flags, int fd, const std::string& doing) {
  void* const start = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, fd, 0);
  os::checked(start == MAP_FAILED ? -1 : 0, doing);
  return start;
}

}  // namespace

PosixSharedMemory::PosixSharedMemory(std::filesystem::path ring_folder, const std::filesystem::path& folder,
                                     const NodeId& node)
    : ring_folder_(std::move(ring_folder)),
      owner_(std::filesystem::canonical(folder).string() + '\0' + node.hex()) {
  if (!is_in_memory(open_file(ring_folder_, O_RDONLY | O_DIRECTORY))) {
    throw std::runtime_error(fmt::format(
        "ring-folder must be on tmpfs, as /dev/shm is, and {} is not: a ring must not outlive a power cut",
        ring_folder_.string()));
  }
}

PosixSharedMemory::~PosixSharedMemory() {
  for (const std::span<char> region : {mapping_, reserved_}) {
    if (!region.empty()) ::munmap(region.data(), region.size());
  }
}

std::filesystem::path PosixSharedMemory::path_of(RingId ring) const {
  return ring_folder_ / fmt::format("{}{:016x}", kPrefix, ring.value);
}

// A folder that is not in sight may have been moved, or be in another container.
void PosixSharedMemory::tidy_orphans() const {
  for_each_own(ring_folder_, [&](const std::filesystem::path& path, const os::Fd& fd) {
    if (!holds_a_log(fd) || !run_is_dead(fd)) return;
    const std::string owner = owner_of(fd) + '\0' + '\0';
    const std::string folder = owner.c_str();
    const std::string_view node = &owner[folder.size() + 1];
    if (owner_.ends_with(node) || !folder_is_gone(folder, node)) return;
    if (is_dispensable(fd)) {
      ::unlink(path.c_str());
    } else {
      shrink_if_dead(path, fd);
    }
  });
}

std::span<char> PosixSharedMemory::create(RingId ring, std::size_t size) {
  QUORATE_CHECK(mapping_.empty() && owner_.size() <= kOwnerBytes);
  const std::filesystem::path path = path_of(ring);
  const std::string doing = fmt::format("making a ring of {} bytes at {}", size, path.string());
  if (size > kOwnerBytes) tidy_orphans();
  const os::Fd fd = open_file(path, O_RDWR | O_CREAT | O_EXCL);
  ring_ = ring;
  try {
    // A lock on the mapped description would last until a dead run's whole memory had been freed.
    lock_ = open_file(path, O_RDONLY);
    os::checked(::flock(lock_.get(), LOCK_EX), doing);
    // With the pages reserved now, a full tmpfs cannot kill the process later with SIGBUS.
    const auto reserve = [&] { return ::fallocate(fd.get(), 0, 0, static_cast<off_t>(kOwnerBytes + size)); };
    if (reserve() < 0) {
      for_each_own(ring_folder_, shrink_if_dead);
      os::checked(reserve(), doing);
    }
    os::checked(::pwrite(fd.get(), owner_.data(), owner_.size(), 0), doing);
    void* const start = map(kOwnerBytes + size, MAP_SHARED, fd.get(), doing);
    mapping_ = {static_cast<char*>(start), kOwnerBytes + size};
  } catch (const std::system_error&) {
    ::unlink(path.c_str());
    throw;
  }
  return mapping_.subspan(kOwnerBytes);
}

// Only a mapping that begins at a huge page can be moved onto such pages.
std::span<char> PosixSharedMemory::create_private(std::size_t size) {
  QUORATE_CHECK(reserved_.empty());
  std::size_t room = size + os::kHugePageBytes;
  void* start = map(room, MAP_PRIVATE | MAP_ANONYMOUS, -1, fmt::format("making a ring of {} bytes", size));
  reserved_ = {static_cast<char*>(start), room};
  private_ = {static_cast<char*>(std::align(os::kHugePageBytes, size, start, room)), size};
  return private_;
}

// The kernel pins each page that a direct write takes from the ring, which is cheaper for a few large ones.
void PosixSharedMemory::expect_heavy_use() {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, which a kernel before 6.1 refuses.
  ::madvise(private_.data(), private_.size() - private_.size() % os::kHugePageBytes, kCollapse);
}

std::string PosixSharedMemory::read(RingId ring) {
  os::Fd fd = open_own(path_of(ring));
  if (!fd || !run_is_dead(fd)) return {};
  const std::unique_ptr<File> file = adopt_file(std::move(fd), path_of(ring));
  std::string region(std::max(file->size(), kOwnerBytes) - kOwnerBytes, '\0');
  region.resize(file->read(kOwnerBytes, region));
  return region;
}

void PosixSharedMemory::remove(RingId ring) {
  const os::Fd fd(::open(path_of(ring).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  // A copy of a folder names the original's rings.
  const std::string_view path(owner_.data(), owner_.find('\0') + 1);
  if (ring == ring_ || (fd && owner_of(fd).starts_with(path) && run_is_dead(fd)))
    ::unlink(path_of(ring).c_str());
}

std::vector<RingId> PosixSharedMemory::list() {
  std::vector<RingId> rings;
  for_each_own(ring_folder_, [&](const std::filesystem::path& path, const os::Fd& fd) {
    const std::string name = path.filename();
    if (owner_of(fd).starts_with(owner_) && run_is_dead(fd))
      rings.emplace_back(std::strtoull(&name[kPrefix.size()], nullptr, 16));
  });
  return rings;
}

std::optional<unsigned> NodeCount::step() {
  constexpr int kFilesInStep = 1000;
  for (int left = kFilesInStep; next_ != std::filesystem::directory_iterator(); ++next_) {
    if (left-- == 0) return std::nullopt;
    const os::Fd fd = open_if_ring(next_->path());
    if (fd && holds_a_log(fd) && !run_is_dead(fd)) ++count_;
  }
  return count_;
}

}  // namespace quorate::storage
