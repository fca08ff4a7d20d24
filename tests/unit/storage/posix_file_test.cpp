// Real files, at the sizes and places where transfers change between the page cache and the disk.
#include "storage/posix_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "base/random.h"
#include "storage/pages.h"

namespace quorate::storage {
namespace {

constexpr std::size_t kBytes = 9 << 20;

class PosixFileTest : public testing::Test {
 protected:
  PosixFileTest() {
    const os::Fd created(::mkstemp(path_.data()));
    std::generate_n(memory_.get(), kBytes, [&] { return static_cast<char>(random_.below(256)); });
  }
  ~PosixFileTest() override { std::filesystem::remove(path_); }

  std::unique_ptr<File> open() const { return adopt_file(open_file(path_, O_RDWR), path_); }
  // What belongs at this place in the file, and lies as far into a page.
  std::string_view part(std::size_t at, std::size_t size) const {
    return std::string_view(memory_.get(), kBytes).substr(at, size);
  }
  std::string contents() const { return (std::ostringstream() << std::ifstream(path_).rdbuf()).str(); }

  std::string path_ = testing::TempDir() + "quorate-file-XXXXXX";
  Pages memory_ = allocate_pages(kBytes);
  Random random_{1};
};

TEST_F(PosixFileTest, LargeWritesMayBeginAndEndAnywhereInAPage) {
  const std::unique_ptr<File> file = open();
  std::size_t at = 0;
  for (const std::size_t first : {0, 1, 512, 4095}) {
    for (const std::size_t last : {0, 1, 512, 4095}) {
      for (const std::size_t size : {(first - at) % kPageBytes, (260 << 10) - first + last}) {
        file->write(at, part(at, size));
        at += size;
      }
    }
  }
  EXPECT_TRUE(contents() == part(0, at));
}

TEST_F(PosixFileTest, AWriteThatFellShortCanBeRepeated) {
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  for (const rlim_t room : {200, 4096, 8192, 100'001, (1 << 20) + 50}) {
    std::filesystem::resize_file(path_, 0);
    const std::unique_ptr<File> file = open();
    file->write(0, part(0, 100));
    const rlimit little{room, usual.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &little);
    EXPECT_THROW(file->write(100, part(100, 1 << 20)), std::system_error) << room;
    ::setrlimit(RLIMIT_FSIZE, &usual);
    file->write(100, part(100, 1 << 20));
    file->sync();
    EXPECT_TRUE(contents() == part(0, 100 + (1 << 20))) << room;
  }
  std::signal(SIGXFSZ, handler);
}

TEST_F(PosixFileTest, AScanEndsWhereTheFileDoes) {
  for (const std::size_t size : {2 << 20, (2 << 20) + 1, (4 << 20) - 1, 8 << 20, (8 << 20) + 4097}) {
    std::filesystem::resize_file(path_, 0);
    open()->write(0, part(0, size));
    const std::unique_ptr<File> file = open();
    file->begin_scan();
    std::string read;
    for (std::size_t got = 1; got > 0;) {
      std::string buffer(1 + random_.below(3 << 20), '\0');
      got = file->read(read.size(), buffer);
      read.append(buffer, 0, got);
    }
    EXPECT_TRUE(read == part(0, size)) << size;
  }
}

TEST_F(PosixFileTest, AScanMayBeDroppedWithReadsInFlight) {
  open()->write(0, part(0, kBytes));
  for (int i = 0; i < 20; ++i) open()->begin_scan();
  EXPECT_TRUE(contents() == part(0, kBytes));
}

}  // namespace
}  // namespace quorate::storage
