#include "unit/serving/fixture.h"

namespace quorate::serving {
namespace {

using replication::Gate;
using State = cluster::Routing::Shard::State;

class AdmissionTest : public testing::Test {
 protected:
  AdmissionTest() { router.update(whole(*two_shards()), now); }

  // What the client's next request is told: "run", "wait" and for how long, or the error.
  std::string offer(Gate gate, std::optional<Slot> slot = kOwnSlot, bool write = true) {
    client.sent = std::max(client.sent, client.position + 1);
    const Decision decision = admission.decide(client, {.slot = slot, .write = write}, gate, now);
    if (const auto* wait = std::get_if<Wait>(&decision))
      return "wait " + std::to_string(to_millis(wait->until - now));
    ++client.position;
    return std::holds_alternative<serving::Run>(decision) ? "run"
                                                          : router.error(std::get<Refusal>(decision)).text;
  }
  void set_far_shard(State state) {
    const auto routing = two_shards();
    routing->shards[1].state = state;
    routing->shards[1].why = "shard 1 is down";
    router.update(whole(*routing), now);
  }

  Instant now{1h};
  Stats stats;
  Router router{{.hold_time = 1s}, now};
  Admission admission{router, stats};
  TestClient client;
};

TEST_F(AdmissionTest, AKnownOwnerIsNamedAtOnce) {
  EXPECT_EQ(offer(Gate::kOpen), "run");
  EXPECT_EQ(offer(Gate::kNotMine, kFarSlot), "MOVED 9000 host:7003");
  EXPECT_EQ(stats.redirects, 1U);
  EXPECT_EQ(admission.last_redirect(), now);
}

TEST_F(AdmissionTest, ARequestWaitsForTheHoldTimeAndThoseBehindItDoNotWaitAgain) {
  client.sent = 2;
  EXPECT_EQ(offer(Gate::kWait), "wait 1000");
  now += 400ms;
  EXPECT_EQ(offer(Gate::kWait), "wait 600");
  now += 600ms;
  EXPECT_THAT(offer(Gate::kWait), testing::StartsWith("TRYAGAIN This node cannot confirm"));
  EXPECT_THAT(offer(Gate::kWait, kOtherOwnSlot), testing::StartsWith("TRYAGAIN"));
  EXPECT_EQ(offer(Gate::kWait), "wait 1000");
  client.hung_up = true;
  EXPECT_EQ(offer(Gate::kWait), "wait 100");
  EXPECT_EQ(stats.requests_held, 2U);
}

TEST_F(AdmissionTest, AnElectionThatCannotEndSaysWhy) {
  const auto routing = two_shards();
  routing->shards[1].state = State::kElecting;
  routing->too_few_voters = true;
  router.update(whole(*routing), now);
  now += 1s;
  EXPECT_THAT(offer(Gate::kNotMine, kFarSlot), testing::HasSubstr("too few voters"));
}

TEST_F(AdmissionTest, AnElectionHoldsRequestsOnlyFromItsStart) {
  set_far_shard(State::kElecting);
  now += 700ms;
  EXPECT_EQ(offer(Gate::kNotMine, kFarSlot), "wait 300");
  now += 300ms;
  EXPECT_EQ(offer(Gate::kNotMine, kFarSlot), "TRYAGAIN Shard 1 is changing its primary");
  set_far_shard(State::kDown);
  EXPECT_EQ(offer(Gate::kNotMine, kFarSlot), "TRYAGAIN shard 1 is down");
}

TEST_F(AdmissionTest, ARefusalSpreadsToWhatWasAlreadySentForItsSlot) {
  client.sent = 3;
  client.note_refusal({Reason::kOutOfMemory, kOwnSlot});
  EXPECT_EQ(offer(Gate::kOpen, kOtherOwnSlot), "run");
  EXPECT_THAT(offer(Gate::kOpen, kOwnSlot, false), testing::StartsWith("OOM"));
  EXPECT_THAT(offer(Gate::kOpen), testing::StartsWith("OOM"));
  EXPECT_EQ(offer(Gate::kOpen), "run");
}

TEST_F(AdmissionTest, ARequestBehindARedirectDoesNotRunWhenTheSlotComesBack) {
  client.sent = 2;
  EXPECT_THAT(offer(Gate::kNotMine, kFarSlot), testing::StartsWith("MOVED"));
  const auto routing = two_shards();
  routing->owners[kFarSlot] = 0;
  router.update(whole(*routing), now);
  EXPECT_EQ(offer(Gate::kOpen, kFarSlot), "TRYAGAIN An earlier command for this slot was redirected");
}

TEST_F(AdmissionTest, APrimaryThatIsCutOffSendsClientsToTheReplicaThatItCannotReach) {
  router.set_cut_off(std::array{node_id('3')});
  EXPECT_EQ(offer(Gate::kWait), "MOVED 5 host:7002");
  EXPECT_EQ(router.routing().shards[0].contact, 2U);
  router.set_cut_off({});
  EXPECT_EQ(offer(Gate::kWait), "wait 1000");
}

TEST_F(AdmissionTest, ItDoesNotSendThemToOneThatIsKnownToBeDead) {
  const auto routing = two_shards();
  routing->shards[0].replicas = {1};
  router.update(whole(*routing), now);
  router.set_cut_off(std::array{node_id('3')});
  EXPECT_THAT(offer(Gate::kWait), testing::StartsWith("TRYAGAIN"));
}

}  // namespace
}  // namespace quorate::serving
