#include "net/receive_buffer.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "os/socket.h"

namespace quorate::net {
namespace {

class ReceiveBufferTest : public ::testing::Test {
 protected:
  ReceiveBufferTest() {
    os::start_with_receive_buffers(listener.get(), memory::kFirstReceiveBuffer);
    peer = os::connect_tcp(os::Endpoint::local_of(listener.get()).address(), 10s);
    os::wait_for(listener.get(), POLLIN, 10s);
    socket = os::accept_tcp(listener.get());
    buffer.open(socket.get(), pool);
  }

  std::size_t size() const { return os::receive_buffer_bytes(socket.get()); }
  std::size_t widest_window() const {
    int bytes = 0;
    socklen_t length = sizeof bytes;
    ::getsockopt(socket.get(), IPPROTO_TCP, TCP_WINDOW_CLAMP, &bytes, &length);
    return bytes;
  }
  void fill_window() { buffer.note_input(socket.get(), size() / 2); }

  const os::Fd listener = os::listen_tcp(os::Endpoint::resolve({"127.0.0.1", 0}));
  os::Fd peer, socket;
  memory::ReceivePool pool;
  ReceiveBuffer buffer;
};

TEST_F(ReceiveBufferTest, GrowsOnlyByWhatThePoolOffers) {
  pool.take(memory::Budget::kUnlimited);
  for (int round = 0; round < 100; ++round) fill_window();
  EXPECT_EQ(size(), memory::kFirstReceiveBuffer);
  pool.give_back(memory::Budget::kUnlimited);
  const std::size_t offer = pool.offer();
  fill_window();
  EXPECT_GE(size(), 2 * memory::kFirstReceiveBuffer);
  EXPECT_LT(pool.offer(), offer);
  buffer.close();
  EXPECT_EQ(pool.offer(), offer);
}

TEST_F(ReceiveBufferTest, StaysNarrowUntilItsInputFlowsAgain) {
  constexpr std::size_t kNarrow = 16 << 10;
  fill_window();
  for (int read = 0; read < 10; ++read) {
    buffer.narrow(socket.get(), kNarrow);
    buffer.note_input(socket.get(), kNarrow / 4);
    ASSERT_EQ(widest_window(), kNarrow);
  }
  buffer.note_input(socket.get(), kNarrow);
  EXPECT_EQ(widest_window(), size());
}

}  // namespace
}  // namespace quorate::net
