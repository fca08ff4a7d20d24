#include "net/stream.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <deque>
#include <filesystem>
#include <fstream>
#include <functional>
#include <string>

#include "net/tls.h"
#include "os/clock.h"

namespace quorate::net {
namespace {

// One end of a pair of sockets. The test holds the other.
class Paired final : public Stream {
 public:
  explicit Paired(Loop& loop) : Stream(loop, true) {
    std::array<int, 2> ends{};
    os::checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "making sockets");
    peer = os::Fd(ends[1]);
    open(os::Fd(ends[0]), nullptr);
  }

  std::string arrived() const {
    std::string bytes(1 << 20, '\0');
    bytes.resize(std::max<ssize_t>(::recv(peer.get(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  os::Fd peer;
  std::string input;
  std::function<void()> when_broken = [] {};

 private:
  std::size_t on_input(std::string_view bytes) override {
    input += bytes;
    return bytes.size();
  }
  void on_broken() override { when_broken(); }
};

class Streams : public testing::TestWithParam<Io> {};

TEST_P(Streams, WhatIsSentWhenAnotherBreaksRepeatsNothing) {
  Loop loop;
  loop.choose_io(GetParam());
  Paired broken(loop), sound(loop);
  const std::string large(40 << 10, 'x');
  broken.when_broken = [&] { sound.send("second", large); };
  broken.peer = {};
  broken.send("lost");
  sound.send("first");
  for (int turn = 0; turn < 3; ++turn) loop.turn(os::now());
  const std::string arrived = sound.arrived();
  EXPECT_EQ(arrived.substr(0, 12), "firstsecondx");
  EXPECT_EQ(arrived.size(), 11 + large.size());
  EXPECT_EQ(sound.unsent(), 0);
}

// What the kernel says of this process's io_uring. Both are 0 if it has none.
struct KernelsView {
  KernelsView() {
    for (const auto& file : std::filesystem::directory_iterator("/proc/self/fdinfo")) {
      std::ifstream lines(file.path());
      for (std::string line; std::getline(lines, line);) {
        if (line.starts_with("CqMask:")) completions = std::stoul(line.substr(7), nullptr, 16) + 1;
        if (line.starts_with("  op=")) ++waiting_requests;
      }
    }
  }

  std::size_t completions = 0;
  std::size_t waiting_requests = 0;
};

TEST_P(Streams, ThousandsCannotOverflowTheRing) {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
  Loop loop;
  loop.choose_io(GetParam());
  std::deque<Paired> streams;
  while (streams.size() < 4500) streams.emplace_back(loop);
  for (Paired& stream : streams) ASSERT_EQ(::send(stream.peer.get(), "ping", 4, 0), 4);
  for (int turn = 0; turn < 1000; ++turn) loop.turn(os::now());
  for (Paired& stream : streams) ASSERT_EQ(stream.input, "ping");
  const KernelsView kernel;
  EXPECT_LE(kernel.waiting_requests, kernel.completions / 8 * 7);
}

INSTANTIATE_TEST_SUITE_P(, Streams, testing::Values(Io::kAuto, Io::kEpoll));

}  // namespace
}  // namespace quorate::net
