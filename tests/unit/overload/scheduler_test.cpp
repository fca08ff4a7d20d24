// A model of one thread and its clients, in simulated time.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <string>

#include "base/random.h"
#include "commands/families.h"
#include "commands/table.h"
#include "overload/input_claim.h"

namespace quorate::overload {
namespace {

struct Habit {
  std::string user = "flood";
  Duration cost = 2ms;    // Of each request.
  double load = 0;        // For an open loop, the share of the thread that it asks for.
  std::size_t depth = 0;  // For a closed loop.
  Claim::Kind kind = Claim::Kind::kClient;
  int retries = 2;  // An open loop sends a request again after each timeout.
  Duration timeout = 1s;
  std::string_view command = "INCR";
  // Unless it is 0, all clients with this habit share so many keys, which they take at random or in a cycle.
  std::uint64_t keys = 0;
  bool cycles = false;
  std::string_view check;  // It follows each request, and takes no time.
};

struct ModelRequest {
  Instant at;
  std::uint64_t key;
  std::uint64_t position;
  std::size_t bytes;
  int retries;
};

struct ModelClient : InputClaim {
  Habit habit;
  std::deque<ModelRequest> requests;
  std::deque<ModelRequest> timed;
  std::string input;
  std::size_t served_bytes = 0;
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
  std::uint64_t next_key(const Habit& habit) {
    return habit.keys == 0 ? ~++last_key_
           : habit.cycles  ? ++last_key_ % habit.keys
                           : random_.below(habit.keys);
  }
  static void send(ModelClient& client, Instant at, std::uint64_t key, int retries) {
    const std::string request = fmt::format("{} k{}\r\n{}", client.habit.command, key, client.habit.check);
    client.input += request;
    client.requests.push_back({at, key, client.position + client.requests.size(), request.size(), retries});
    if (retries > 0) client.timed.push_back(client.requests.back());
  }
  void read(ModelClient& client) {
    const Habit& habit = client.habit;
    const std::size_t before = client.requests.size();
    for (; client.next_request <= now; client.next_request += gap(habit))
      send(client, client.next_request, next_key(habit), habit.retries);
    for (; !client.timed.empty() && now > client.timed.front().at + habit.timeout; client.timed.pop_front()) {
      const ModelRequest& old = client.timed.front();
      if (old.position >= client.position) send(client, now, old.key, old.retries - 1);
    }
    while (client.requests.size() < habit.depth) send(client, now, next_key(habit), 0);
    if (client.requests.size() == before) return;
    if (client.is_waiting()) {
      client.pressure.note_input(
          {"PING\r\n", client.position + client.requests.size(), client.requests.size()}, now);
    }
    resends_.scan(client, habit.user, std::string_view(client.input).substr(client.served_bytes), now);
    if (!client.is_waiting()) join(client, false);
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
      client.longest_wait = std::max(client.longest_wait, now - client.requests.front().at);
      client.served_bytes += client.requests.front().bytes;
      client.cursor.advance(client.requests.front().bytes, now);
      if (!shed && now < client.requests.front().at + 1s) client.useful += client.habit.cost;
    }
    scheduler.charge(client, now - began);
    if (!client.requests.empty()) join(client, true);
  }

  const commands::Table table_{commands::builtin_families()};
  Resends resends_{table_};
  Random random_{1};
  std::uint64_t last_key_ = 0;
};

TEST(Scheduler, AFloodLeavesNineTenthsUsefulAndIsSoonOver) {
  for (const Duration cost : {20us, 2000us}) {
    for (const double factor : {1.5, 5.0}) {
      SCOPED_TRACE(testing::Message() << cost.count() << " us, x" << factor);
      ModelThread thread;
      thread.add({.cost = cost, .load = factor / 64, .retries = 0, .command = "GET", .keys = 100}, 64);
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

TEST(Scheduler, AFloodIsShedHoweverFewOrManyItsConnections) {
  for (const int count : {1, 2, 8, 64}) {
    for (const Duration timeout : {300ms, 1000ms, 3000ms}) {
      for (const std::string_view command : {"INCR", "GET"}) {
        ModelThread thread;
        thread.add({.load = 3.0 / count, .timeout = timeout, .command = command}, count);
        thread.run(timeout + 2s);
        EXPECT_GT(thread.run(3s), 0.9) << count << " clients, " << timeout.count() << " us, " << command;
        EXPECT_GT(thread.refused(), 0);
      }
    }
  }
}

TEST(Scheduler, AFloodOfHotReadsIsShedThoughItNeverRetries) {
  for (const std::uint64_t keys : {1, 500}) {
    ModelThread thread;
    thread.add({.load = 3.0 / 8, .retries = 0, .command = "GET", .keys = keys}, 8);
    EXPECT_GT(thread.run(5s), 0.9);
    thread.run(1s);
    for (const ModelClient& client : thread.clients) EXPECT_LT(client.longest_wait, 1s);
  }
}

TEST(Scheduler, LoadersThatPaceThemselvesAreNotRefusedWhateverTheyRepeat) {
  for (const int count : {1, 8, 40}) {
    for (const double load : {1.2, 3.0, 10.0}) {
      for (const std::uint64_t keys : {0, 1, 100, 500, 2000, 20'000}) {
        for (const bool cycles : {false, true}) {
          ModelThread thread;
          thread.add({.load = load / count, .retries = 0, .keys = keys, .cycles = cycles}, count);
          thread.run(9s);
          EXPECT_EQ(thread.refused(), 0) << count << " at " << load << ", " << keys << " keys, " << cycles;
        }
      }
    }
  }
}

TEST(Scheduler, NorAreLoadersThatCheckTheirProgress) {
  ModelThread thread;
  thread.add({.load = 0.5, .retries = 0, .check = "SCARD done\r\n"}, 6);
  thread.run(5s);
  EXPECT_EQ(thread.refused(), 0);
}

TEST(Scheduler, LoadersAndExemptClientsAreNotRefusedAmidAFloodOfTheirUser) {
  ModelThread thread;
  thread.add({.load = 0.3}, 8);
  thread.run(3s);
  const std::array others{&thread.add({.load = 0.3, .retries = 0}),
                          &thread.add({.load = 0.3, .retries = 0, .keys = 1}),
                          &thread.add({.load = 0.3, .retries = 0, .keys = 300}),
                          &thread.add({.load = 0.3, .retries = 0, .command = "GET"}),
                          &thread.add({.load = 1, .kind = Claim::Kind::kExempt})};
  thread.add({.load = 0.3}, 8);
  const std::size_t before = thread.refused();
  thread.run(9s);
  EXPECT_GT(thread.refused(), before);
  for (const ModelClient* const client : others) {
    EXPECT_EQ(client->refused, 0);
    EXPECT_GT(client->position, 4);
  }
}

TEST(Scheduler, TheBacklogOfAnOutageIsNotRefusedWhileItShrinks) {
  for (const bool excused : {true, false}) {
    ModelThread thread;
    thread.add({.cost = 200us, .load = 0.4 / 20, .retries = 0, .command = "GET", .keys = 9}, 20);
    thread.add({.cost = 200us, .load = 0.4 / 100, .retries = 0, .command = "GET", .keys = 9}, 100);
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

TEST(Scheduler, WritersPassReadersThatAreHeld) {
  ModelThread thread;
  ModelClient& writer = thread.add({.depth = 1});
  writer.writes = true;
  thread.add({.depth = 1}, 10);
  thread.scheduler.hold_reads(true);
  thread.run(100ms);
  EXPECT_EQ(writer.useful, 100ms);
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
