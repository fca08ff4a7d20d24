#include "replication/bulk_pace.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"

namespace quorate::replication {
namespace {

using enum Urgency;

// One first-in, first-out link that all the flows share.
struct SharedPath {
  double bytes_per_microsecond = 125;
  Duration round_trip = 100us;
  Duration jitter{};
  Duration stall{};       // In every 50 ms, no acknowledgement comes for this long.
  Duration other_work{};  // In each turn of a sender.
};

struct Carried {
  std::vector<double> shares;  // Of the link, for each flow.
  double total = 0;
  Duration queue_p99{};
};

// The flows begin a second apart, and the last five of ten seconds count.
Carried carry(const SharedPath& path, const std::vector<Urgency>& urgencies) {
  struct Flow {
    BulkPace pace;
    Delivery delivery;
    Instant due;
    std::deque<std::pair<Instant, std::uint64_t>> acknowledgements;
  };
  constexpr Duration kTick = 20us;
  const Instant start = Instant() + 1s;
  std::vector<Flow> flows(urgencies.size());
  for (std::size_t i = 0; i < flows.size(); ++i) flows[i].due = start + static_cast<int>(i) * 1s;
  Random random(1);
  Carried carried{std::vector<double>(flows.size())};
  std::vector<Duration> queues;
  double queued = 0;
  const auto queue = [&] {
    return Duration(static_cast<Duration::rep>(queued / path.bytes_per_microsecond));
  };
  for (Instant now = start; now < start + 10s; now += kTick) {
    queued = std::max(0.0, queued - path.bytes_per_microsecond * kTick.count());
    const bool counts = now >= start + 5s;
    if (counts) queues.push_back(queue());
    for (std::size_t i = 0; i < flows.size(); ++i) {
      Flow& flow = flows[i];
      auto& coming = flow.acknowledgements;
      for (; !coming.empty() && coming.front().first <= now && (now - start) % 50ms >= path.stall;
           coming.pop_front())
        flow.delivery.delivered = coming.front().second;
      if (now < flow.due) continue;
      flow.delivery.at = now;
      const auto step = [&](std::size_t bytes) {
        queued += static_cast<double>(bytes);
        coming.emplace_back(now + queue() + path.round_trip + random.between(0us, path.jitter),
                            flow.delivery.sent += bytes);
        if (counts) carried.shares[i] += static_cast<double>(bytes) / path.bytes_per_microsecond / 5e6;
        return bytes;
      };
      flow.due = std::max(flow.pace.turn(
                              urgencies[i], [&] { return flow.delivery; }, step),
                          now + path.other_work);
    }
  }
  std::ranges::sort(queues);
  carried.queue_p99 = queues[queues.size() * 99 / 100];
  for (const double share : carried.shares) carried.total += share;
  EXPECT_LT(carried.total, 1.01) << "the queue grows without end";
  return carried;
}

TEST(BulkPace, RoutineFlowsUseMostOfALinkAndLeaveLittleQueue) {
  for (const std::size_t flows : {1, 2, 4}) {
    const Carried carried = carry({}, std::vector(flows, kRoutine));
    EXPECT_GT(carried.total, 0.65);
    EXPECT_LT(carried.queue_p99, 1ms);
    EXPECT_GT(std::ranges::min(carried.shares), 0.4 / static_cast<double>(flows));
  }
}

TEST(BulkPace, AnUrgentFlowFillsALinkOfAnySpeed) {
  for (const double speed : {1.0, 10.0, 125.0, 1250.0}) EXPECT_GT(carry({speed}, {kUrgent}).total, 0.85);
}

TEST(BulkPace, RoutineFlowsGiveWayToAnUrgentOne) {
  EXPECT_GT(carry({}, {kRoutine, kRoutine, kUrgent}).shares.back(), 0.7);
}

TEST(BulkPace, LongTurnsDoNotStarveAFlow) {
  EXPECT_GT(carry({.other_work = 8ms}, {kUrgent}).total, 0.85);
  EXPECT_GT(carry({.other_work = 8ms}, {kRoutine}).total, 0.65);
}

TEST(BulkPace, DelayThatIsNoQueueDoesNotStarveAFlow) {
  EXPECT_GT(carry({.round_trip = 60ms}, {kRoutine}).total, 0.5);
  EXPECT_GT(carry({.jitter = 1ms}, {kRoutine}).total, 0.5);
  EXPECT_GT(carry({.jitter = 10ms}, {kRoutine}).total, 0.5);
  EXPECT_GT(carry({.stall = 10ms}, {kRoutine}).total, 0.5);
}

// Beside other work of 2 ms in each turn, with steps that take 500 us.
Duration longest_turn(Urgency urgency) {
  Duration longest{};
  BulkPace pace;
  Delivery delivery{Instant() + 1s};
  const auto step = [&](std::size_t bytes) {
    delivery = {delivery.at + 500us, delivery.sent + bytes, delivery.sent + bytes};
    return bytes;
  };
  for (int turn = 0; turn < 1000; ++turn) {
    const Instant began = delivery.at += 2ms;
    pace.turn(
        urgency, [&] { return delivery; }, step);
    longest = std::max(longest, delivery.at - began);
  }
  return longest;
}

TEST(BulkPace, ClientsKeepMostOfTheThreadUnlessTheirWritesAreRefused) {
  EXPECT_LE(longest_turn(kRoutine), 500us);
  EXPECT_LE(longest_turn(kUrgent), 1ms);
  EXPECT_GE(longest_turn(kVital), 6ms);
}

}  // namespace
}  // namespace quorate::replication
