#include "net/stream.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <deque>
#include <filesystem>
#include <fstream>
#include <functional>
#include <optional>
#include <ranges>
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
  std::function<void()> when_ended = [] {};

 private:
  std::size_t on_input(std::string_view bytes) override {
    input += bytes;
    return bytes.size();
  }
  void on_broken() override { when_broken(); }
  void on_end_of_input() override { when_ended(); }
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

// Reads a socket of which many others hold a copy, and so takes only one descriptor.
class Idle final : public Stream {
 public:
  Idle(Loop& loop, int socket) : Stream(loop, true) {
    open(os::Fd(os::checked(::dup(socket), "dup")), nullptr);
  }

 private:
  std::size_t on_input(std::string_view bytes) override { return bytes.size(); }
  void on_broken() override {}
};

void allow_all_descriptors() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
}

TEST_P(Streams, NoNumberOfThemCanOverflowTheRing) {
  allow_all_descriptors();
  Loop loop;
  loop.choose_io(GetParam());
  std::deque<Paired> streams;
  while (streams.size() < 1000) streams.emplace_back(loop);
  const Paired quiet(loop);
  std::deque<Idle> idle;
  std::string sent;
  // Every stream gets bytes in every turn, so that some are on their way when the loop leaves io_uring.
  for (int turn = 0; turn < 250; ++turn) {
    while (std::ssize(idle) < std::min(17000, 100 * turn)) idle.emplace_back(loop, quiet.fd());
    const std::string bytes = std::to_string(turn) + ' ';
    sent += bytes;
    for (Paired& stream : streams)
      ASSERT_EQ(::send(stream.peer.get(), bytes.data(), bytes.size(), 0), bytes.size());
    for (int i = 0; i < 12; ++i) loop.turn(os::now());
  }
  for (int turn = 0; turn < 200; ++turn) loop.turn(os::now());
  for (Paired& stream : streams) ASSERT_EQ(stream.input, sent);
  const KernelsView kernel;
  EXPECT_LE(kernel.waiting_requests, kernel.completions / 8 * 7);
  streams.front().send("reply");
  loop.turn(os::now());
  EXPECT_EQ(streams.front().arrived(), "reply");
}

TEST_P(Streams, ACloseIsNotOvertakenWhileTheLoopLeavesIoUring) {
  allow_all_descriptors();
  Loop loop;
  loop.choose_io(GetParam());
  std::deque<Paired> producers;
  while (producers.size() < 300) producers.emplace_back(loop);
  const Paired quiet(loop);
  std::deque<Idle> idle;
  const auto settle = [&] {
    for (int turn = 0; turn < 8; ++turn) loop.turn(os::now());
  };
  while (idle.size() < 16000) {
    Paired consumer(loop);
    settle();
    for (int i = 0; i < 90; ++i) idle.emplace_back(loop, quiet.fd());
    // These use up the ring's buffers, so that the last two are still in their sockets.
    for (Paired& producer : producers | std::views::drop(1)) ::send(producer.peer.get(), "x", 1, 0);
    consumer.peer = {};
    ::send(producers.front().peer.get(), "job", 3, 0);
    std::optional<std::string> input_at_close;
    consumer.when_ended = [&] { input_at_close = producers.front().input; };
    settle();
    ASSERT_EQ(input_at_close, "") << idle.size();
    ASSERT_EQ(std::exchange(producers.front().input, {}), "job");
  }
}

INSTANTIATE_TEST_SUITE_P(, Streams, testing::Values(Io::kAuto, Io::kEpoll));

}  // namespace
}  // namespace quorate::net
