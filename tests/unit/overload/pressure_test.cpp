#include "overload/pressure.h"

#include <gtest/gtest.h>

#include <string>

namespace quorate::overload {
namespace {

constexpr std::string_view kGet = "*2\r\n$3\r\nGET\r\n$3\r\nkey\r\n";

// A client that waits and is not served. What it waits for has been asked again.
struct Unserved {
  Unserved() {
    pressure.note_served(now);
    pressure.note_caught_up(now);
    pressure.note_repeated_read();
  }
  void send(std::string_view bytes, Duration after) {
    pressure.note_input({input += bytes, received += bytes.size()}, now += after);
  }
  void serve() {
    input.clear();
    pressure.note_served(now);
  }

  Instant now{100s};
  Pressure pressure;
  std::string input;
  std::uint64_t received = 0;
};

std::string repeated(std::string_view request, std::size_t count) {
  std::string all;
  while (count-- > 0) all += request;
  return all;
}

TEST(Pressure, AClientThatGoesOnSendingIsFirstSuspectedAndThenAFlood) {
  Unserved client;
  for (int i = 0; i < 74; ++i) client.send(kGet, 10ms);
  EXPECT_TRUE(client.pressure.is_suspect(client.now));
  EXPECT_FALSE(client.pressure.is_flood());
  client.send(kGet, 10ms);
  EXPECT_TRUE(client.pressure.is_flood());
}

TEST(Pressure, OneThatFillsTheReadAheadAtItsOwnPaceIsAFloodSooner) {
  Unserved client;
  while (client.input.size() <= kReadAhead) client.send(repeated(kGet, 5000), 3ms);
  EXPECT_TRUE(client.pressure.is_flood());
}

TEST(Pressure, AClosedLoopIsNoFloodHoweverSlowlyItRefills) {
  Unserved client;
  client.send(repeated(kGet, 20), 0ms);
  for (int round = 0; round < 10; ++round) {
    client.serve();
    for (int i = 0; i < 20; ++i) client.send(kGet, 30ms);
    EXPECT_FALSE(client.pressure.is_suspect(client.now));
  }
}

TEST(Pressure, AStreamIsNoFloodHoweverSlowlyItComes) {
  const std::string aligned = "*2\r\n$3\r\nGET\r\n$12\r\n0123456789ab\r\n";  // Its blocks end with requests.
  for (const std::string& stream : {repeated(kGet, 60'000), repeated(aligned, 60'000)}) {
    Unserved client;
    for (std::size_t at = 0; at <= kReadAhead; at += 16 << 10) client.send(stream.substr(at, 16 << 10), 20ms);
    EXPECT_FALSE(client.pressure.is_flood());
  }
}

TEST(Pressure, NorIsOneThatIsCutBeforeEachValue) {
  Unserved client;
  for (int i = 0; i < 100; ++i) client.send("key\r\n*2\r\n$3\r\nGET\r\n$3\r\n", 10ms);
  EXPECT_FALSE(client.pressure.is_suspect(client.now));
}

TEST(Pressure, TheFindingLastsWhileItIsUnreadAndLapsesOnceItIsServed) {
  Unserved client;
  for (int i = 0; i < 75; ++i) client.send(kGet, 10ms);
  client.now += 60s;
  client.serve();
  EXPECT_TRUE(client.pressure.is_flood());
  client.now += 4s;
  client.serve();
  EXPECT_FALSE(client.pressure.is_flood());
}

}  // namespace
}  // namespace quorate::overload
