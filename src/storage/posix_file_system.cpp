#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <bit>
#include <utility>

namespace quorate::storage {
namespace {

constexpr std::size_t kLeastDirectBytes = 256 << 10;

class PosixFile final : public File {
 public:
  PosixFile(os::Fd fd, std::string name) : fd_(std::move(fd)), name_(std::move(name)) {}

  std::uint64_t size() override {
    struct stat status {};
    os::checked(::fstat(fd_.get(), &status), name_);
    return status.st_size;
  }

  std::size_t read(std::uint64_t at, std::span<char> into) override {
    set_direct(false);
    std::size_t done = 0;
    while (done < into.size()) {
      const auto offset = static_cast<off_t>(at + done);
      const ssize_t got =
          os::checked(::pread(fd_.get(), into.data() + done, into.size() - done, offset), name_);
      if (got == 0) break;
      done += got;
    }
    return done;
  }

  // The whole pages of a large write go straight to the disk. Nothing reads them before a restart, and the
  // page cache would allocate, clear, fill and free each one.
  void write(std::uint64_t at, std::string_view bytes) override {
    const bool aligned = (std::bit_cast<std::uintptr_t>(bytes.data()) - at) % kPageBytes == 0;
    if (!aligned || bytes.size() < kLeastDirectBytes) return put(at, bytes, false);
    const std::size_t from = -at % kPageBytes;
    const std::size_t to = bytes.size() - (at + bytes.size()) % kPageBytes;
    put(at, bytes.substr(0, from), false);
    put(at + from, bytes.substr(from, to - from), true);
    put(at + to, bytes.substr(to), false);
  }

  void sync() override { os::checked(::fdatasync(fd_.get()), name_); }

 private:
  // A file system that refuses direct transfers takes the same calls through its cache.
  void set_direct(bool direct) {
    if (std::exchange(direct_, direct) != direct) ::fcntl(fd_.get(), F_SETFL, direct ? O_DIRECT : 0);
  }

  void put(std::uint64_t at, std::string_view bytes, bool direct) {
    set_direct(direct);
    while (!bytes.empty()) {
      const ssize_t put =
          os::checked(::pwrite(fd_.get(), bytes.data(), bytes.size(), static_cast<off_t>(at)), name_);
      bytes.remove_prefix(put);
      at += put;
    }
  }

  const os::Fd fd_;
  const std::string name_;
  bool direct_ = false;
};

}  // namespace

os::Fd open_file(const std::filesystem::path& path, int flags) {
  return os::Fd(os::checked(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR), path.string()));
}

std::unique_ptr<File> adopt_file(os::Fd fd, std::string name) {
  return std::make_unique<PosixFile>(std::move(fd), std::move(name));
}

void sync_names_above(const std::filesystem::path& folder) {
  for (auto path = std::filesystem::canonical(folder); path.has_relative_path();) {
    path = path.parent_path();
    ::fsync(os::Fd(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).get());
  }
}

PosixFileSystem::PosixFileSystem(std::filesystem::path folder)
    : folder_(std::move(folder)), fd_(open_file(folder_, O_RDONLY | O_DIRECTORY)) {}

std::vector<std::string> PosixFileSystem::list() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder_))
    names.push_back(entry.path().filename());
  return names;
}

std::unique_ptr<File> PosixFileSystem::open(const std::string& name) {
  return adopt_file(open_file(folder_ / name, O_RDWR), folder_ / name);
}

std::unique_ptr<File> PosixFileSystem::create(const std::string& name) {
  return adopt_file(open_file(folder_ / name, O_WRONLY | O_CREAT | O_TRUNC), folder_ / name);
}

void PosixFileSystem::rename(const std::string& from, const std::string& to) {
  std::filesystem::rename(folder_ / from, folder_ / to);
}

void PosixFileSystem::remove(const std::string& name) { std::filesystem::remove(folder_ / name); }

void PosixFileSystem::sync_names() { os::checked(::fsync(fd_.get()), folder_.string()); }

}  // namespace quorate::storage
