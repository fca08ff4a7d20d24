// A model of one thread and its clients, in simulated time.
#include <gtest/gtest.h>

#include <deque>
#include <string>

#include "base/random.h"
#include "overload/input_claim.h"

namespace quorate::overload {
namespace {

struct Habit {
  std::string user = "flood";
  Duration cost = 2ms;    // Of each request.
  double load = 0;        // For an open loop, the share of the thread that it asks for.
  std::size_t depth = 0;  // For a closed loop.
  Claim::Kind kind = Claim::Kind::kClient;
};

struct ModelClient : InputClaim {
  Habit habit;
  std::deque<Instant> requests;
  Instant next_request = kNever;
  std::uint64_t position = 0;  // Each request counts as a byte.
  std::size_t refused = 0;
  Duration useful{};  // Spent on requests that were answered within a second.
  Duration longest_wait{};
};

class ModelThread {
 public:
  ModelClient& add(const Habit& habit, int count = 1) {
    while (count-- > 0) {
      ModelClient& client = clients.emplace_back();
      client.habit = habit;
      client.kind = habit.kind;
      if (habit.load > 0) client.next_request = now + gap(habit);
    }
    return clients.back();
  }
  // Returns the share of the time that was useful.
  double run(Duration time) {
    for (ModelClient& client : clients) client.useful = client.longest_wait = 0us;
    for (const Instant end = now + time; now < end;) {
      for (ModelClient& client : clients) read(client);
      scheduler.has_next() ? serve(static_cast<ModelClient&>(scheduler.next(now))) : void(now += 100us);
    }
    Duration useful{};
    for (const ModelClient& client : clients) useful += client.useful;
    return 1.0 * useful / time;
  }
  std::size_t refused() const {
    std::size_t count = 0;
    for (const ModelClient& client : clients) count += client.refused;
    return count;
  }

  Instant now{100s};
  Scheduler scheduler;
  std::deque<ModelClient> clients;

 private:
  Duration gap(const Habit& habit) {
    return random_.between(0us, std::chrono::round<Duration>(2 * habit.cost / habit.load));
  }
  void read(ModelClient& client) {
    const std::size_t before = client.requests.size();
    for (; client.next_request <= now; client.next_request += gap(client.habit))
      client.requests.push_back(client.next_request);
    while (client.requests.size() < client.habit.depth) client.requests.push_back(now);
    if (client.requests.size() == before) return;
    if (!client.is_waiting()) return join(client, false);
    client.pressure.note_input({"PING\r\n", client.position + client.requests.size(), client.requests.size()},
                               now);
  }
  void join(ModelClient& client, bool unfinished) {
    client.unfinished = unfinished;
    client.note_backlog(client.position, client.position + client.requests.size(), now);
    scheduler.join(client, client.habit.user, now);
  }
  // A refusal costs a tenth of a cheap request.
  void serve(ModelClient& client) {
    const Instant began = now;
    if (scheduler.must_shed(client, now) && !client.sheds(client.position))
      client.shed(client.position, client.position + client.requests.size(), now);
    client.begin_turn(client.position, now);
    for (; !client.requests.empty() && now < began + scheduler.time_per_turn(); client.requests.pop_front()) {
      const bool shed = client.sheds(client.position++);
      now += shed ? 2us : client.habit.cost;
      client.refused += shed ? 1 : 0;
      client.longest_wait = std::max(client.longest_wait, now - client.requests.front());
      if (!shed && now < client.requests.front() + 1s) client.useful += client.habit.cost;
    }
    scheduler.charge(client, now - began);
    if (!client.requests.empty()) join(client, true);
  }

  Random random_{1};
};

TEST(Scheduler, AFloodLeavesNineTenthsUsefulAndIsSoonOver) {
  for (const Duration cost : {20us, 2000us}) {
    for (const double factor : {1.5, 5.0}) {
      SCOPED_TRACE(testing::Message() << cost.count() << " us, x" << factor);
      ModelThread thread;
      thread.add({.cost = cost, .load = factor / 64}, 64);
      EXPECT_GT(thread.run(8s), 0.9);
      for (ModelClient& client : thread.clients) client.habit.load = 0.5 / 64;
      thread.run(cost < 1ms && factor > 2 ? 8s : 2s);  // The model's sockets hold any backlog.
      thread.run(1s);
      for (const ModelClient& client : thread.clients) EXPECT_LT(client.longest_wait, 100ms);
    }
  }
}

TEST(Scheduler, LightClientsOfAnyUserGoFirstAndAreNotRefused) {
  ModelThread thread;
  const ModelClient& other = thread.add({.user = "fares", .cost = 50us, .load = 0.01});
  const ModelClient& same = thread.add({.cost = 50us, .load = 0.002});
  thread.add({.load = 3.0 / 64}, 64);
  thread.run(2s);
  EXPECT_LT(other.longest_wait, 5ms);
  thread.run(5s);
  EXPECT_LT(same.longest_wait, 50ms);
  EXPECT_EQ(other.refused + same.refused, 0);
  EXPECT_GT(thread.refused(), 0);
}

TEST(Scheduler, UsersGetEqualTimeHoweverManyClientsTheyHave) {
  ModelThread thread;
  const ModelClient& alone = thread.add({.user = "fares", .cost = 20us, .depth = 100});
  thread.add({.depth = 5}, 50);
  thread.run(2s);
  EXPECT_NEAR(1.0 * alone.useful / 2s, 0.5, 0.02);
}

TEST(Scheduler, ClosedLoopsWaitAlikeAndAreNotRefused) {
  ModelThread thread;
  thread.add({.depth = 1}, 300);
  EXPECT_GT(thread.run(5s), 0.99);
  EXPECT_EQ(thread.refused(), 0);
  for (const ModelClient& client : thread.clients) EXPECT_GE(client.useful, 14ms);
}

TEST(Scheduler, AFewOpenLoopsAndExemptOnesAreNotRefused) {
  ModelThread thread;
  thread.add({.load = 0.3}, 12);
  thread.run(3s);
  EXPECT_EQ(thread.refused(), 0);
  const ModelClient& exempt = thread.add({.load = 1, .kind = Claim::Kind::kExempt});
  thread.add({.load = 0.3}, 12);
  thread.run(3s);
  EXPECT_GT(thread.refused(), 0);
  EXPECT_EQ(exempt.refused, 0);
}

TEST(Scheduler, TheBacklogOfAnOutageIsNotRefusedWhileItShrinks) {
  for (const bool excused : {true, false}) {
    ModelThread thread;
    thread.add({.cost = 200us, .load = 0.4 / 20}, 20);
    thread.add({.cost = 200us, .load = 0.4 / 100}, 100);
    thread.now += 1500ms;
    if (excused) thread.scheduler.excuse(thread.now);
    thread.run(10s);
    EXPECT_EQ(thread.refused() == 0, excused);
  }
}

TEST(Scheduler, AFloodIsNoLongerExcusedOnceItsBacklogGrows) {
  ModelThread thread;
  thread.add({.load = 3.0 / 64}, 64);
  thread.scheduler.excuse(thread.now);
  thread.run(4s);
  EXPECT_GT(thread.run(1s), 0.9);
}

TEST(Scheduler, ANewClientWaitsOnlyAFewRoundsOfCheapOnes) {
  ModelThread thread;
  thread.add({.cost = 10us, .depth = 1}, 200);
  thread.run(200ms);
  const ModelClient& late = thread.add({.cost = 10us, .depth = 1});
  thread.run(200ms);
  EXPECT_GT(late.useful, 0us);
  EXPECT_LT(late.longest_wait, 20ms);
}

TEST(Scheduler, AWrongGuessAtItsTurnCostsAClientLittleMoreThanOneRound) {
  ModelThread thread;
  ModelClient& misjudged = thread.add({.cost = 40us, .depth = 1}, 1000);
  thread.run(2s);
  thread.scheduler.leave(misjudged);
  misjudged.turn = 2 * kTimePerTurn;
  thread.scheduler.join(misjudged, "flood", thread.now);
  thread.run(1500ms);
  for (const ModelClient& client : thread.clients) ASSERT_LT(client.longest_wait, 100ms);
}

TEST(Scheduler, ReadersPassWritersThatAreHeld) {
  ModelThread thread;
  ModelClient& writer = thread.add({.depth = 1});
  writer.writes = true;
  const ModelClient& reader = thread.add({.depth = 1});
  thread.scheduler.hold_writes(true);
  thread.run(100ms);
  EXPECT_EQ(writer.useful, 0ms);
  EXPECT_EQ(reader.useful, 100ms);
  thread.scheduler.hold_writes(false);
  thread.run(100ms);
  EXPECT_GT(writer.useful, 40ms);
}

TEST(Scheduler, OnlyClientsThatHangUpAfterAWaitAndAmongOthersHaveGivenUp) {
  const Instant start{100s};
  Scheduler scheduler;
  std::deque<InputClaim> claims(5);
  for (InputClaim& claim : claims) scheduler.join(claim, "flood", start);
  for (const InputClaim& claim : claims) EXPECT_FALSE(scheduler.note_hang_up(claim, start + 1ms));
  for (std::size_t i = 0; i < claims.size(); ++i)
    EXPECT_EQ(scheduler.note_hang_up(claims[i], start + 1s), i >= 3);
}

}  // namespace
}  // namespace quorate::overload
