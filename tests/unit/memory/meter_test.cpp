#include "memory/meter.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "os/socket.h"

namespace quorate::memory {
namespace {

TEST(ProcessMeter, SeesWhatTheKernelHoldsInSockets) {
  ProcessMeter meter;
  const os::Fd listener = os::listen_tcp(*os::Endpoint::numeric({"127.0.0.1", 0}));
  const std::size_t sockets = meter.read(SIZE_MAX).sockets;
  os::Fd sender = os::connect_tcp(os::Endpoint::local_of(listener.get()).address(), 60s);
  ASSERT_TRUE(os::wait_for(listener.get(), POLLIN, 60s));
  os::Fd receiver = os::accept_tcp(listener.get());
  const std::string bytes(1000, 'x');
  ASSERT_EQ(::send(sender.get(), bytes.data(), bytes.size(), 0), 1000);
  ASSERT_TRUE(os::wait_for(receiver.get(), POLLIN, 60s));
  EXPECT_EQ(meter.read(SIZE_MAX).sockets, sockets + 2);
  EXPECT_GE(meter.in_socket(receiver.get()), 1000U);
  sender = {};
  receiver = {};
  EXPECT_EQ(meter.read(0).sockets, sockets + 2);
  EXPECT_EQ(meter.read(SIZE_MAX).sockets, sockets);
}

}  // namespace
}  // namespace quorate::memory
