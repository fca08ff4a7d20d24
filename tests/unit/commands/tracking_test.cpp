#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "commands/parts.h"
#include "sessions/tag.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class Caching : public CommandTest {
 public:
  static std::string told(std::string_view keys) { return fmt::format(R"(["invalidate", {}])", keys); }

  Client& track(std::string_view options = "") {
    Client& cache = *known.emplace_back(&client());
    cache.run("hello 3");
    EXPECT_EQ(cache.run(fmt::format("client tracking on {}", options)), "OK");
    return cache;
  }
  Session* find_session(std::uint64_t id) override {
    const auto found = std::ranges::find(known, id, &Client::id);
    return found != known.end() ? *found : nullptr;
  }
  // Runs a write, and keeps its messages as a server does until the write is safe.
  std::vector<Message> hold(std::vector<std::string_view> args) {
    resp::Buffer out;
    EXPECT_TRUE(follower.apply(executor.execute(client(), executor.prepare(args), out).entries));
    return executor.take_messages();
  }
  void tick() {
    while (executor.tracker().tick(Instant()) != kNever) continue;
  }

  const std::string everything = told("nil");
  std::vector<Client*> known;
};

TEST_F(Caching, EachKindOfChangeIsToldOnceAndOnlyToReaders) {
  Client &cache = track(), &bystander = track();
  for (const char* change :
       {"set {t}a 2", "del {t}a", "expire {t}a 9", "rename {t}a {t}b", "rename {t}b {t}a",
        "copy {t}b {t}a replace", "eval \"redis.call('incr', KEYS[1])\" 1 {t}a"}) {
    run("mset {t}a 1 {t}b 1");
    EXPECT_EQ(cache.run("get {t}a"), R"("1")");
    run(change);
    EXPECT_EQ(cache.take_reply(), told(R"(["{t}a"])")) << change;
  }
  EXPECT_EQ(bystander.take_reply(), "");
  run("flushall");
  EXPECT_EQ(bystander.take_reply(), everything);
}

TEST_F(Caching, AnInvalidationLeavesOnlyAsItsWritesMessage) {
  Client &cache = track(), &listener = track("bcast");
  for (const std::vector<std::string_view>& write :
       {std::vector<std::string_view>{"incr", "k"}, {"flushall"}}) {
    cache.run("get k");
    const std::vector<Message> held = hold(write);
    tick();
    run("ping");
    EXPECT_EQ(cache.take_reply() + listener.take_reply(), "");
    for (const Message& message : held) executor.send(message);
    for (Client* each : {&cache, &listener})
      EXPECT_EQ(each->take_reply(), write.size() == 1 ? everything : told(R"(["k"])"));
  }
}

TEST_F(Caching, WhoeverMayHaveMissedAChangeDropsEverything) {
  Client &cache = track(), &bystander = track();
  cache.run("get k");
  for (const Message& in_doubt : hold({"incr", "k"})) executor.drop(in_doubt);
  EXPECT_EQ(cache.take_reply(), everything);
  EXPECT_EQ(bystander.take_reply(), "");
  serve(Tenure(1), SlotSet::all());
  EXPECT_EQ(cache.take_reply(), "");
  for (const Tenure tenure : {Tenure(1), Tenure(), Tenure(2)}) {
    serve(tenure, SlotSet(0, 9));
    EXPECT_EQ(cache.take_reply(), everything);
  }
}

TEST_F(Caching, AReadBetweenTwoWritesAndARolledBackWriteAreTold) {
  Client& cache = track();
  for (const char* line : {"multi", "set k 1", "get k", "set k 2"}) cache.run(line);
  EXPECT_EQ(cache.run("exec"), R"([OK, "1", OK] | )" + told(R"(["k"])"));
  cache.run("eval_ro \"return redis.call('get', KEYS[1])\" 1 k");
  clock_step = 1ms;
  EXPECT_THAT(run("eval \"redis.call('incr', KEYS[1]) while true do end\" 1 k"), StartsWith("-ERR"));
  EXPECT_EQ(run("incr k"), "3");
  EXPECT_EQ(cache.take_reply(), told(R"(["k"])"));
}

TEST_F(Caching, OptingCoversTheNextCommandOrTransaction) {
  for (const auto& [mode, choice, tracked] : {std::array{"optin", "yes", "acd"}, {"optout", "no", "be"}}) {
    Client& cache = track(mode);
    const std::string opt = fmt::format("client caching {}", choice);
    for (const char* line : {opt.c_str(), "get {t}a", "get {t}b", opt.c_str(), "multi", "get {t}c",
                             "get {t}d", "exec", opt.c_str(), "get", "get {t}e"})
      cache.run(line);
    std::string heard;
    for (const char key : std::string_view("abcde")) {
      run(std::string("incr {t}") + key);
      if (!cache.take_reply().empty()) heard += key;
    }
    EXPECT_EQ(heard, tracked);
  }
}

TEST_F(Caching, BroadcastsGoByPrefixAndNoLoopSparesTheWriter) {
  Client &some = track("bcast prefix {t}a prefix {t}b"), &every = track("bcast noloop"),
         &plain = track("noloop");
  plain.run("get {t}c");
  EXPECT_EQ(plain.run("mset {t}a1 1 {t}a2 1 {t}b1 1 {t}c 1"), "OK");
  EXPECT_EQ(some.take_reply(), told(R"(["{t}a1", "{t}a2"])") + " | " + told(R"(["{t}b1"])"));
  EXPECT_EQ(every.take_reply(), told(R"(["{t}a1", "{t}a2", "{t}b1", "{t}c"])"));
  some.run("client tracking on bcast prefix {t}c");
  EXPECT_THAT(some.run("client trackinginfo"), HasSubstr(R"(["{t}a", "{t}b", "{t}c"])"));
  EXPECT_EQ(every.run("pexpire {t}c 5"), "1");
  for (Client* each : {&some, &plain}) EXPECT_EQ(each->take_reply(), told(R"(["{t}c"])"));
  advance(10);
  EXPECT_EQ(every.run("exists {t}c"), "0 | " + told(R"(["{t}c"])"));
}

TEST_F(Caching, AChangeOfModeLeavesNothingBehind) {
  Client& cache = track();
  cache.run("get k");
  for (const char* line : {"client tracking on optin", "client tracking off", "client tracking on bcast"})
    EXPECT_EQ(cache.run(line), "OK");
  run("incr k");
  EXPECT_EQ(cache.take_reply(), told(R"(["k"])"));
  cache.run("reset");
  run("incr k");
  EXPECT_EQ(cache.run("client getredir"), "-1");
}

TEST_F(Caching, WrongOptionsChangeNothing) {
  Client& cache = track("optin");
  const std::string before = cache.run("client trackinginfo");
  for (const char* words : {"tracking maybe", "tracking on prefix a", "tracking on optout",
                            "tracking on bcast", "tracking on optin optout", "tracking on optin redirect",
                            "tracking on optin redirect 99", "caching no"}) {
    EXPECT_THAT(cache.run(fmt::format("client {}", words)), StartsWith("-ERR")) << words;
    EXPECT_EQ(cache.run("client trackinginfo"), before);
  }
  EXPECT_THAT(run("client tracking on bcast prefix a prefix ab"), HasSubstr("overlaps"));
}

TEST_F(Caching, AKeyThatLeavesTheTableIsInvalidated) {
  Tracker& tracker = executor.tracker();
  for (const bool by_bytes : {false, true}) {
    Client& cache = track();
    std::string heard;
    tracker.limit_keys(0);
    for (int number = 0; number < 400; ++number) {
      if (number == 200) by_bytes ? tracker.limit_bytes(2000) : tracker.limit_keys(30);
      if (number == 300) tick();
      heard += cache.run(fmt::format("get key:{}", number));
    }
    EXPECT_LE(by_bytes ? tracker.table().bytes() : tracker.table().keys(), by_bytes ? 2000U : 30U);
    for (int number = 0; number < 400; ++number) {
      heard += cache.run(fmt::format("incr key:{}", number));
      EXPECT_NE(heard.find(told(fmt::format(R"(["key:{}"])", number))), std::string::npos) << number;
    }
    EXPECT_EQ(tracker.table().bytes() + tracker.table().items(), 0U);
  }
}

TEST_F(Caching, ARequestWithTooManyInvalidationsSendsANull) {
  for (std::size_t size = 1; size <= 32; ++size) track("bcast prefix " + std::string(size, 'k'));
  run_args({"incr", std::string(1 << 20, 'k')});
  for (Client* each : known) EXPECT_EQ(each->take_reply().substr(0, 99), everything);
}

TEST_F(Caching, AStandbysEntriesInvalidateTheirKeys) {
  run("mset {t}a 1 {t}b 1");
  const std::string entries = last_entries;
  Client& cache = track();
  cache.run("mget {t}a {t}c");
  executor.parts().entries_applied(entries);
  tick();
  EXPECT_EQ(cache.take_reply(), told(R"(["{t}a"])"));
}

TEST_F(Caching, AClientWhoseListenerBecomesAnotherUserIsClosed) {
  run("acl setuser shop on nopass ~shop:* +@all");
  Client &listener = track(), &reader = client();
  EXPECT_EQ(reader.run(fmt::format("client tracking on redirect {}", listener.id)), "OK");
  reader.run("get bank");
  listener.run("auth shop any");
  run("incr bank");
  EXPECT_EQ(listener.take_reply(), "");
  EXPECT_TRUE(reader.disconnected);
}

TEST_F(Caching, AUserWithoutTheRightTracksNothing) {
  run("acl setuser shop on nopass ~* +@all");
  Client &direct = track("bcast"), &link = client();
  for (Client* each : {&direct, &link}) each->run("hello 3 auth shop any");
  link.gateway = true;
  run("acl setuser shop -client|tracking");
  EXPECT_TRUE(direct.disconnected);
  const std::string tag = sessions::Tag{.session = 1, .stamp = 1, .slot = key_slot("k")}.encoded();
  EXPECT_EQ(link.run_args({"gateway", "expect", tag, "track"}), "OK");
  EXPECT_EQ(link.run_args({"tagged", tag, "strlen", "k"}), "[0] | " + told(R"(["k"])"));
  run("incr k");
  EXPECT_EQ(link.take_reply(), "");
}

}  // namespace
}  // namespace quorate::commands
