#include "drill/test_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <thread>

#include "os/clock.h"
#include "storage/posix_file.h"
#include "tools/local/process.h"

namespace quorate::drill {
namespace fs = std::filesystem;
namespace {

constexpr off_t kDiskBytes = 4LL << 30;  // It takes memory only for what it holds.
constexpr Duration kUnmountLimit = 30s;

os::Fd formatted_medium(const fs::path& log) {
  os::Fd medium(os::checked(::memfd_create("drive", MFD_CLOEXEC), "making a drive"));
  os::checked(::ftruncate(medium.get(), kDiskBytes), "sizing a drive");
  const pid_t child = tools::spawn({"/sbin/mkfs.ext4", "-q", "-m0", "-N4096", "-Elazy_journal_init,nodiscard",
                                    fmt::format("/proc/{}/fd/{}", ::getpid(), medium.get())},
                                   log, true);
  int status = 0;
  if (::waitpid(child, &status, 0) != child || status != 0)
    throw std::runtime_error("mkfs.ext4, from e2fsprogs, failed: " + tools::last_line(log));
  fs::remove(log);
  return medium;
}

// The device lets go of the file when it is closed and unmounted. Others may be looking for a free one too.
std::pair<os::Fd, std::string> attach_loop_device(const fs::path& file) {
  const os::Fd control = storage::open_file("/dev/loop-control", O_RDWR);
  const os::Fd backing = storage::open_file(file, O_RDWR);
  const loop_config config{.fd = static_cast<__u32>(backing.get()), .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (;;) {
    std::string name = fmt::format(
        "/dev/loop{}", os::checked(::ioctl(control.get(), LOOP_CTL_GET_FREE), "finding a loop device"));
    os::Fd device(::open(name.c_str(), O_RDWR | O_CLOEXEC));
    if (device && ::ioctl(device.get(), LOOP_CONFIGURE, &config) == 0)
      return {std::move(device), std::move(name)};
    if (errno != EBUSY && errno != ENXIO) os::checked(-1, "setting up " + name);
  }
}

}  // namespace

os::Fd keep_mounts_private() {
  os::Fd outside = storage::open_file("/proc/thread-self/ns/mnt", O_RDONLY);
  os::checked(::unshare(CLONE_NEWNS), "making a mount namespace (disk faults need root)");
  os::checked(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "making mounts private");
  return outside;
}

TestDisk::TestDisk(const fs::path& folder, const os::Fd& outside)
    : folder_(folder),
      root_(folder.string() + ".disk"),
      drive_(formatted_medium(folder.string() + ".mkfs"), folder.string() + ".drive", outside) {
  fs::create_directories(folder_);
  fs::create_directories(root_);
  mount();
  sync();
}

TestDisk::~TestDisk() {
  drive_.set_power(Drive::Power::kOff);
  std::error_code ignored;
  ::umount2(folder_.c_str(), MNT_DETACH);
  fs::copy(root_ / "node", folder_, fs::copy_options::recursive, ignored);
  ::umount2(root_.c_str(), MNT_DETACH);
  ::rmdir(root_.c_str());
  device_ = {};
}

void TestDisk::mount() {
  std::string name;
  std::tie(device_, name) = attach_loop_device(drive_.path());
  os::checked(::mount(name.c_str(), root_.c_str(), "ext4", 0, "discard,noinit_itable"),
              "mounting " + root_.string());
  fs::create_directory(root_ / "node");
  os::checked(::mount((root_ / "node").c_str(), folder_.c_str(), nullptr, MS_BIND, nullptr),
              "mounting " + folder_.string());
}

// The kernel closes the files that io_uring held some time after their process has ended.
void TestDisk::unmount() {
  const Instant deadline = os::now() + kUnmountLimit;
  for (const fs::path& path : {folder_, root_}) {
    while (::umount(path.c_str()) != 0) {
      if (errno != EBUSY || os::now() > deadline) os::checked(-1, "unmounting " + path.string());
      std::this_thread::sleep_for(2ms);
    }
  }
  ::fsync(device_.get());  // So that nothing is written after the power has come back.
  device_ = {};
}

void TestDisk::sync() {
  os::checked(::syncfs(storage::open_file(root_, O_RDONLY).get()), "syncing " + root_.string());
}

void TestDisk::set_full(bool full) {
  const fs::path path = root_ / "filler";
  if (!full) return static_cast<void>(fs::remove(path));
  const os::Fd filler = storage::open_file(path, O_WRONLY | O_CREAT);
  ::fallocate(filler.get(), 0, 0, kDiskBytes);  // It fails, and keeps what it could get.
  ::fsync(filler.get());
}

std::size_t TestDisk::restart(std::uint64_t seed) {
  unmount();
  const std::size_t lost = drive_.restart(seed);
  mount();
  return lost;
}

}  // namespace quorate::drill
