#include "drill/drive.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fuse.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/random.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

constexpr std::size_t kSectorBytes = 512;
constexpr std::uint64_t kSuperblockEnd = 4096;  // It is never torn, since ext4 would then need a repair.
constexpr std::size_t kLargestTransfer = 1 << 20;

template <typename T>
std::shared_ptr<T> shared_with_children() {
  void* const memory = ::mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  os::checked(memory == MAP_FAILED ? -1 : 0, "mapping a drive's switches");
  return {new (memory) T{}, [](T* mapped) { ::munmap(mapped, sizeof(T)); }};
}

template <typename T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

// Writes go to the medium at once, and what they replaced is kept until the next flush.
class Drive::Server {
 public:
  Server(int channel, int medium, Switches& switches)
      : channel_(channel), medium_(medium), size_(::lseek(medium, 0, SEEK_END)), switches_(switches) {}

  // Until the file is unmounted.
  void run() {
    std::string request(2 * kLargestTransfer, '\0');
    for (;;) {
      const ssize_t size = ::read(channel_, request.data(), request.size());
      if (size < 0 && errno == ENODEV) return;
      if (size < 0) continue;
      ByteReader in(std::string_view(request).substr(0, size));
      const auto header = in.fixed<fuse_in_header>();
      request_ = header.unique;
      serve(header.opcode, in);
    }
  }

 private:
  struct Replaced {
    std::uint64_t at;
    std::string bytes;
    bool had_power;
  };

  void serve(std::uint32_t operation, ByteReader& in) {
    switch (operation) {
      case FUSE_INIT:
        return reply(bytes_of(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                            .minor = FUSE_KERNEL_MINOR_VERSION,
                                            .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES,
                                            .max_write = kLargestTransfer,
                                            .max_pages = kLargestTransfer / 4096}));
      case FUSE_GETATTR:
        return reply(
            bytes_of(fuse_attr_out{.attr_valid = UINT32_MAX,
                                   .attr = {.ino = 1, .size = size_, .mode = S_IFREG | 0600, .nlink = 1}}));
      case FUSE_STATFS:
        return reply(bytes_of(fuse_statfs_out{.st = {.bsize = 4096}}));
      case FUSE_OPEN:
        if (switches_.power != Power::kOn) lose_cache();
        return reply(bytes_of(fuse_open_out{.open_flags = FOPEN_DIRECT_IO}));
      case FUSE_READ: {
        const auto range = in.fixed<fuse_read_in>();
        return reply(read(range.offset, range.size));
      }
      case FUSE_WRITE: {
        const auto range = in.fixed<fuse_write_in>();
        if (switches_.failing) return reply({}, EIO);
        write(range.offset, in.rest());
        return reply(bytes_of(fuse_write_out{.size = range.size}));
      }
      case FUSE_FALLOCATE:
        clear(in.fixed<fuse_fallocate_in>());
        return reply({});
      case FUSE_FSYNC:
        return reply({}, flush());
      case FUSE_RELEASE:
        return reply({});
      case FUSE_FORGET:
      case FUSE_INTERRUPT:
        return;
      default:
        return reply({}, ENOSYS);
    }
  }

  void reply(std::string_view body, int error = 0) const {
    fuse_out_header header{static_cast<std::uint32_t>(sizeof header + body.size()), -error, request_};
    const iovec parts[] = {{&header, sizeof header}, {const_cast<char*>(body.data()), body.size()}};
    std::ignore = ::writev(channel_, parts, 2);
  }

  std::string read(std::uint64_t at, std::size_t size) const {
    std::string bytes(size, '\0');
    bytes.resize(
        os::checked(::pread(medium_, bytes.data(), size, static_cast<off_t>(at)), "reading a drive"));
    return bytes;
  }

  void put(std::uint64_t at, std::string_view bytes) const {
    os::checked(::pwrite(medium_, bytes.data(), bytes.size(), static_cast<off_t>(at)), "writing a drive");
  }

  void write(std::uint64_t at, std::string_view bytes) {
    replaced_.push_back({at, read(at, bytes.size()), switches_.power != Power::kOff});
    put(at, bytes);
  }

  // A hole is a discard, which gives memory back.
  void clear(const fuse_fallocate_in& range) {
    if ((range.mode & FALLOC_FL_PUNCH_HOLE) == 0) return write(range.offset, std::string(range.length, '\0'));
    if (switches_.power != Power::kOn) return;
    ::fallocate(medium_, static_cast<int>(range.mode), static_cast<off_t>(range.offset),
                static_cast<off_t>(range.length));
  }

  int flush() {
    const Instant began = os::now();
    const auto slow = [&] {
      return !replaced_.empty() && os::now() < began + Duration(switches_.flush_micros);
    };
    while (switches_.power == Power::kFading || (switches_.power == Power::kOn && slow()))
      std::this_thread::sleep_for(1ms);
    if (switches_.failing) return EIO;
    if (switches_.power == Power::kOn) replaced_.clear();
    return 0;
  }

  // A cache may have passed any of its sectors on, in any order.
  void lose_cache() {
    Random random(switches_.seed);
    const double share_lost = random.chance(0.5) ? 1 : random.fraction();
    switches_.sectors_lost = 0;
    for (; !replaced_.empty(); replaced_.pop_back()) {
      const auto& [at, bytes, had_power] = replaced_.back();
      for (std::size_t within = 0; within < bytes.size(); within += kSectorBytes) {
        if (had_power && at >= kSuperblockEnd && !random.chance(share_lost)) continue;
        put(at + within, std::string_view(bytes).substr(within, kSectorBytes));
        switches_.sectors_lost += had_power;
      }
    }
    switches_.failing = false;
    switches_.power = Power::kOn;
  }

  const int channel_;
  const int medium_;
  const std::uint64_t size_;
  Switches& switches_;
  std::uint64_t request_ = 0;
  std::vector<Replaced> replaced_;  // Oldest first.
};

// With a thread for a server, a killed drill whose other threads wait for the drive could never end.
Drive::Drive(const os::Fd& medium, std::filesystem::path path, const os::Fd& outside)
    : path_(std::move(path)), switches_(shared_with_children<Switches>()) {
  const os::Fd channel(os::checked(::open("/dev/fuse", O_RDWR | O_CLOEXEC), "opening /dev/fuse"));
  const os::Fd made(
      os::checked(::open(path_.c_str(), O_CREAT | O_CLOEXEC, 0600), "making " + path_.string()));
  const std::string options = fmt::format("fd={},rootmode={:o},user_id=0,group_id=0", channel.get(), S_IFREG);
  os::checked(::mount("drill", path_.c_str(), "fuse", MS_NOSUID | MS_NODEV, options.c_str()),
              "mounting " + path_.string());
  server_ = static_cast<pid_t>(os::checked(::fork(), "starting a drive"));
  if (server_ != 0) return;
  // The last process to leave a namespace unmounts its disks, and this one would then wait for itself.
  if (::setns(outside.get(), CLONE_NEWNS) != 0) std::_Exit(1);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_NAME, "drive");
  ::setsid();  // Ctrl-C is for the drill, which needs its drives to the end.
  ::dup2(channel.get(), STDIN_FILENO);
  ::dup2(medium.get(), STDOUT_FILENO);
  ::closefrom(STDERR_FILENO);
  Server(STDIN_FILENO, STDOUT_FILENO, *switches_).run();
  std::_Exit(0);
}

Drive::~Drive() {
  ::kill(server_, SIGKILL);
  ::waitpid(server_, nullptr, 0);
  ::umount2(path_.c_str(), MNT_DETACH);
  ::unlink(path_.c_str());
}

std::size_t Drive::restart(std::uint64_t seed) {
  switches_->seed = seed;
  const os::Fd opened(os::checked(::open(path_.c_str(), O_RDONLY | O_CLOEXEC), "restarting a drive"));
  return switches_->sectors_lost;
}

}  // namespace quorate::drill
