#include "net/io_threads.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <functional>
#include <string>

#include "base/random.h"
#include "net/stream.h"
#include "os/clock.h"
#include "os/socket.h"

namespace quorate::net {
namespace {

// Sends back what it gets. The test holds the other end.
class Echo final : public Stream {
 public:
  explicit Echo(Loop& loop) : Stream(loop, false) {
    std::array<int, 2> ends{};
    os::checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "making sockets");
    peer = os::Fd(ends[1]);
    open(os::Fd(ends[0]), nullptr);
  }

  void say(std::size_t size) {
    std::string bytes;
    for (std::size_t i = 0; i < size; ++i) bytes += static_cast<char>((said.size() + i) % 251);
    said.append(bytes, 0, std::max<ssize_t>(::send(peer.get(), bytes.data(), size, MSG_NOSIGNAL), 0));
  }
  // False once the stream's end has closed.
  bool listen() {
    std::array<char, 64 << 10> bytes;
    const ssize_t size = ::recv(peer.get(), bytes.data(), bytes.size(), 0);
    heard.append(bytes.data(), std::max<ssize_t>(size, 0));
    return size > 0 || (size < 0 && errno == EAGAIN);
  }

  os::Fd peer;
  std::string said, heard;
  std::size_t received = 0;
  bool broken = false;

 private:
  std::size_t on_input(std::string_view bytes) override {
    received += bytes.size();
    EXPECT_EQ(received + unread(), said.size());
    send({}, bytes);
    return bytes.size();
  }
  void on_broken() override { broken = true; }
};

class LentStreams : public testing::TestWithParam<Io> {
 protected:
  LentStreams() { loop_.choose_io(GetParam()); }

  bool turn_until(const std::function<bool()>& done) {
    for (const Instant end = os::now() + 20s; os::now() < end; loop_.turn(os::now() + 1ms)) {
      if (done()) return true;
    }
    return false;
  }
  void exchange(Echo& echo, std::size_t size) {
    echo.say(size);
    ASSERT_TRUE(turn_until([&] { return echo.listen() && echo.heard == echo.said; }));
  }

  Loop loop_;
};

TEST_P(LentStreams, UnreadInputIncludesWhatTheLoopHasTakenFromTheKernel) {
  Echo echo(loop_);
  exchange(echo, 150 << 10);
}

TEST_P(LentStreams, AnotherThreadReadsThemUntilTheCountFalls) {
  loop_.threads().set_count(1);
  Echo echo(loop_);
  const auto read_elsewhere = [&] {
    echo.say(1);
    ::usleep(2000);
    const bool taken = os::unread_bytes(echo.fd()) == 0;
    exchange(echo, 0);
    return taken;
  };
  EXPECT_TRUE(turn_until(read_elsewhere));
  loop_.threads().set_count(0);
  exchange(echo, 1);
  EXPECT_TRUE(turn_until([&] { return loop_.threads().lent() == 0; }));
  EXPECT_FALSE(read_elsewhere());
}

TEST_P(LentStreams, KeepEveryByteInOrderThroughPausesCongestionAndChangesOfThread) {
  Random random(1);
  std::array<std::unique_ptr<Echo>, 6> echoes;
  for (auto& echo : echoes) echo = std::make_unique<Echo>(loop_);
  for (int step = 0; step < 6000; ++step) {
    std::unique_ptr<Echo>& echo = echoes[random.below(echoes.size())];
    if (random.chance(0.01)) loop_.threads().set_count(random.below(4));
    if (random.chance(0.2)) echo->pause_reading(random.chance(0.1));
    if (random.chance(0.5)) echo->say(1 + random.below(random.chance(0.03) ? 100'000 : 200));
    if (random.chance(step % 2000 < 1000 ? 0.9 : 0.01)) echo->listen();
    if (random.chance(0.003)) {
      ASSERT_TRUE(echo->said.starts_with(echo->heard));
      echo.reset();
      echo = std::make_unique<Echo>(loop_);
    }
    loop_.turn(os::now() + Duration(random.chance(0.1) ? 200 : 0));
  }
  for (auto& echo : echoes) {
    echo->pause_reading(false);
    exchange(*echo, 0);
    EXPECT_FALSE(echo->broken);
  }
}

TEST_P(LentStreams, CloseFromEitherEnd) {
  loop_.threads().set_count(2);
  Echo closed_here(loop_), closed_there(loop_);
  for (int i = 0; i < 5; ++i) {
    exchange(closed_here, 10);
    exchange(closed_there, 10);
  }
  EXPECT_EQ(loop_.threads().lent(), 2);
  closed_here.close();
  closed_there.peer = {};
  EXPECT_TRUE(turn_until([&] { return !closed_here.listen() && closed_there.broken; }));
  EXPECT_TRUE(turn_until([&] { return loop_.threads().lent() == 0; }));
}

INSTANTIATE_TEST_SUITE_P(, LentStreams, testing::Values(Io::kAuto, Io::kEpoll));

}  // namespace
}  // namespace quorate::net
