#include "storage/posix_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <atomic>
#include <bit>
#include <deque>
#include <future>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "storage/pages.h"
#include "storage/sectors.h"

namespace quorate::storage {
namespace {

constexpr std::size_t kLeastDirectWrite = 256 << 10;
constexpr std::size_t kScanChunkBytes = 2 << 20;
constexpr std::size_t kScanChunks = 4;

class PosixFile final : public File {
 public:
  PosixFile(os::Fd fd, std::string name, os::AsyncWriter* writer)
      : fd_(std::move(fd)), name_(std::move(name)), in_memory_(is_in_memory(fd_)), writer_(writer) {}
  ~PosixFile() override {
    if (writing_) writer_->await_file_write();
  }

  std::uint64_t size() override {
    struct stat status {};
    os::checked(::fstat(fd_.get(), &status), name_);
    return status.st_size;
  }

  std::size_t read(std::uint64_t at, std::span<char> into) override {
    return scan_.empty() ? get(at, into) : take_scanned(at, into);
  }

  void begin_scan() override {
    if (size() <= kScanChunkBytes) return;
    set_direct(true);
    for (std::size_t i = 0; i < kScanChunks; ++i) fetch(i * kScanChunkBytes, allocate_pages(kScanChunkBytes));
  }

  void write(std::uint64_t at, std::string_view bytes) override {
    const bool aligned = (std::bit_cast<std::uintptr_t>(bytes.data()) - at) % kPageBytes == 0;
    if (!aligned || bytes.size() < kLeastDirectWrite) return put(at, bytes, false);
    const std::size_t from = -at % kPageBytes;
    const std::size_t to = bytes.size() - (at + bytes.size()) % kPageBytes;
    put(at, bytes.substr(0, from), false);
    put(at + from, bytes.substr(from, to - from), true);
    put(at + to, bytes.substr(to), false);
  }

  void write_sectors(std::uint64_t at, std::span<const std::string_view> parts) override {
    try {
      put_sectors(at, parts);
    } catch (const std::system_error& error) {
      if (error.code().value() == ENOSPC || error.code().value() == EDQUOT) blank(at, parts);
      throw;
    }
  }

  void sync() override { os::checked(::fdatasync(fd_.get()), name_); }

  void renamed(const std::string& name) override {
    name_ = std::filesystem::path(name_).replace_filename(name);
  }

  std::size_t sector_bytes() const override { return in_memory_ ? 1 : physical_sector_.value_or(kPageBytes); }

  void use_physical_sectors() override {
    if (!physical_sector_) physical_sector_ = physical_sector_of(fd_);
  }

  // The kernel would give a cached write to a thread of its own, which is no better than the log's.
  bool writes_without_blocking() const override {
    return in_memory_ || (direct_ && writer_ != nullptr && writer_->writes_files());
  }

  void begin_durable_write(std::uint64_t at, std::string_view bytes) override {
    size_asked_ = bytes.size();
    writing_ = !in_memory_;
    if (writing_) return writer_->begin_file_write(fd_.get(), at, bytes);
    size_written_ = ::pwrite(fd_.get(), bytes.data(), bytes.size(), static_cast<off_t>(at));
  }

  std::optional<bool> durable_write_result() override {
    if (writing_) {
      const std::optional<int> result = writer_->file_write_result();
      if (!result) return std::nullopt;
      writing_ = false;
      size_written_ = *result;
    }
    return std::cmp_equal(size_written_, size_asked_);
  }

 private:
  struct Chunk {
    std::uint64_t at;
    Pages memory;
    std::shared_future<std::size_t> size;  // Its destructor waits for the read.
  };

  void set_direct(bool direct) {
    if (direct_ == direct || in_memory_) return;
    direct_ = ::fcntl(fd_.get(), F_SETFL, direct ? O_DIRECT : 0) == 0 && direct;
  }

  // Whatever a file system refuses to do directly goes through its cache.
  template <typename Call>
  std::size_t transfer(Call call) {
    const ssize_t done = call();
    if (done >= 0 || errno != EINVAL) return os::checked(done, name_);
    ::fcntl(fd_.get(), F_SETFL, 0);
    direct_ = false;
    return os::checked(call(), name_);
  }

  std::size_t get(std::uint64_t at, std::span<char> into) {
    std::size_t done = 0;
    while (done < into.size()) {
      const std::size_t got = transfer(
          [&] { return ::pread(fd_.get(), &into[done], into.size() - done, static_cast<off_t>(at + done)); });
      if (got == 0) break;
      done += got;
    }
    return done;
  }

  void put(std::uint64_t at, std::string_view bytes, bool direct) {
    set_direct(direct);
    while (!bytes.empty()) {
      const std::size_t done =
          transfer([&] { return ::pwrite(fd_.get(), bytes.data(), bytes.size(), static_cast<off_t>(at)); });
      bytes.remove_prefix(done);
      at += done;
    }
  }

  void put_sectors(std::uint64_t at, std::span<const std::string_view> parts) {
    set_direct(true);
    std::vector<iovec> vectors;
    for (const std::string_view part : parts)
      vectors.push_back({const_cast<char*>(part.data()), part.size()});
    std::size_t done = transfer([&] {
      return ::pwritev(fd_.get(), vectors.data(), static_cast<int>(vectors.size()), static_cast<off_t>(at));
    });
    for (const std::string_view part : parts) {
      // The cache would write a whole page, with any sectors of it that are synced.
      if (done < part.size()) put(at + done, part.substr(done), sector_bytes() < kPageBytes);
      done -= std::min(done, part.size());
      at += part.size();
    }
  }

  // After a power cut, what a full disk took of a write would look like a synced block that was damaged (F4).
  void blank(std::uint64_t at, std::span<const std::string_view> parts) {
    std::uint64_t end = at;
    for (const std::string_view part : parts) end += part.size();
    end = std::min(end, size());
    if (end <= at) return;
    for (; at < end; at += zero_pages().size()) put_sectors(at, {{zero_pages().substr(0, end - at)}});
    sync();
  }

  void fetch(std::uint64_t at, Pages memory) {
    const std::span into(memory.get(), kScanChunkBytes);
    scan_.push_back({at, std::move(memory), std::async([this, at, into] { return get(at, into); })});
  }

  std::size_t take_scanned(std::uint64_t at, std::span<char> into) {
    for (std::size_t done = 0;;) {
      Chunk& chunk = scan_.front();
      const std::string_view bytes(chunk.memory.get(), chunk.size.get());
      QUORATE_CHECK(at + done >= chunk.at);
      done +=
          bytes.copy(into.data() + done, into.size() - done, std::min(at + done - chunk.at, bytes.size()));
      if (done == into.size() || bytes.size() < kScanChunkBytes) return done;
      fetch(scan_.back().at + kScanChunkBytes, std::move(chunk.memory));
      scan_.pop_front();
    }
  }

  const os::Fd fd_;
  std::string name_;
  const bool in_memory_;
  std::optional<std::size_t> physical_sector_;
  std::atomic<bool> direct_ = false;
  os::AsyncWriter* const writer_;
  bool writing_ = false;
  std::size_t size_asked_ = 0;
  ssize_t size_written_ = 0;
  std::deque<Chunk> scan_;  // Being read by threads of their own.
};

}  // namespace

os::Fd open_file(const std::filesystem::path& path, int flags) {
  return os::Fd(os::checked(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR), path.string()));
}

std::unique_ptr<File> adopt_file(os::Fd fd, std::string name, os::AsyncWriter* writer) {
  return std::make_unique<PosixFile>(std::move(fd), std::move(name), writer);
}

bool is_in_memory(const os::Fd& fd) {
  struct statfs status {};
  return ::fstatfs(fd.get(), &status) == 0 && (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC);
}

}  // namespace quorate::storage
