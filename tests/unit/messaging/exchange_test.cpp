// Cases that are too long or too exact for the simulator.
#include "messaging/exchange.h"

#include <gtest/gtest.h>

namespace quorate::messaging {
namespace {

// One node with a subscriber, whose rounds pass at once.
class OneNode : public testing::Test, public Host {
 public:
  static constexpr std::string_view kChannel = "news";
  static constexpr LinkId kLink{7};

  LinkId connect(const Address& /*node*/) override { return kLink; }
  void send(LinkId /*link*/, std::string_view bytes) override {
    const Frame sent = decoded<Frame>(bytes).value();
    if (const auto* const listen = std::get_if<frame::Listen>(&sent.body)) listened = listen->ask.serial;
  }
  std::size_t unsent(LinkId /*link*/) const override { return 0; }
  void close(LinkId /*link*/) override {}
  bool is_open(Slot /*slot*/, bool /*write*/) override { return true; }
  bool has_lone_writes() const override { return false; }
  void write(Slot slot, const Change& change) override { ASSERT_TRUE(ledger.apply(slot, change)); }
  void begin_round(Round round) override { exchange.end_round(round, true); }
  bool matches(std::string_view /*pattern*/, std::string_view /*channel*/) const override { return false; }
  void deliver(const Post& /*post*/, Place /*place*/, Instant /*made_at*/) override {
    heard += closed ? 0 : 1;
  }
  void miss(std::string_view /*name*/, bool /*pattern*/) override { closed = true; }
  void settle(Ticket /*ticket*/, bool /*succeeded*/) override {}

  void subscribe_at(const Address& hub) {
    Exchange::Map map{.self = self};
    map.hubs.fill({hub, Epoch(1)});
    exchange.follow_map(map, now);
    if (hub == self) exchange.lead({ShardId(1), Tenure(1), Epoch(1), SlotSet::all()}, now);
    exchange.want(kChannel, false, 1, {1, 1});
    run_for(10ms);
  }
  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 1ms) exchange.tick(now);
  }
  void receive(const auto& body) {
    exchange.received(kLink, encoded(Frame{kCommonLane, body}), now);
    run_for(3ms);
  }

  const Address self{"node", 1};
  Instant now = Instant() + 1s;
  Ledger ledger;
  Exchange exchange{*this, ledger, 1};
  Serial listened = 0;
  int heard = 0;
  bool closed = false;
};

TEST_F(OneNode, AForgottenOriginsMessageReachesNobodyTwice) {
  subscribe_at(self);
  const auto offer = [&](std::uint64_t origin, std::string_view channel) {
    receive(frame::Offer{1, true, 0, encoded(Post{{origin, 1}, Post::Kind::kKept, channel})});
  };
  offer(1, kChannel);
  for (std::uint64_t origin = 2; origin < 16'000; ++origin) offer(origin, "{news}other");
  EXPECT_FALSE(closed);
  for (std::uint64_t origin = 16'000; origin < 17'000; ++origin) offer(origin, "{news}other");
  offer(1, kChannel);
  EXPECT_EQ(heard, 1);
}

TEST_F(OneNode, ALateFrameDoesNotExcuseAHubThatAnswersNothing) {
  subscribe_at({"node", 2});
  receive(frame::Started{listened, {listened, {}}});
  receive(frame::Heartbeat{listened, {}});
  // A hub that is far behind but keeps sending is not taken for silent.
  for (int step = 0; step < 16; ++step) {
    run_for(500ms);
    receive(frame::Heartbeat{});
  }
  EXPECT_FALSE(closed);
  run_for(1100ms);
  EXPECT_TRUE(closed);
}

}  // namespace
}  // namespace quorate::messaging
