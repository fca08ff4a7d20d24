// One agent, driven by hand. Whole clusters run in tests/sim.
#include "cluster/agent.h"

#include <nlohmann/json.hpp>

#include "cluster/wire/datagram.h"
#include "cluster/wire/fragments.h"
#include "unit/cluster/fleet.h"

namespace quorate::cluster {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using Phase = replication::Status::Phase;

// Node 0 of a cluster of three one-copy shards. The test speaks for node 1.
class AgentTest : public testing::Test {
 protected:
  AgentTest() { start(); }

  void start(Phase phase = Phase::kIdle) {
    const NodeEntry entry = entry_of(0, 3);
    agent_.emplace(Boot{entry.id, entry.address, entry.host, entry.rack, {}, files_, ++runs_}, Options{},
                   now_);
    agent_->report(replication::Status{CopyId(runs_), phase}, now_);
    saving_.reset();
    turn();
    sync();
  }

  void turn() {
    Output output = agent_->turn(now_);
    if (output.save) saving_ = output.save;
    std::ranges::move(output.orders, std::back_inserter(orders_));
    std::ranges::move(output.answers, std::back_inserter(answers_));
    for (const Datagram& datagram : output.datagrams) {
      if (datagram.to == peer_.address)
        sent_.push_back(*decoded<Message>(open_datagram(datagram.bytes)->body));
    }
  }

  void sync(bool ok = true) {
    while (const auto files = std::exchange(saving_, std::nullopt)) {
      if (ok) files_ = {files->map ? files->map : files_.map, files->table};
      agent_->saved(ok, now_);
      turn();
    }
  }

  Answer ask(std::string_view verb, const std::string& argument = "") {
    agent_->request(1, verb, argument, now_);
    turn();
    sync();
    return std::exchange(answers_, {}).at(0);
  }

  json creation(unsigned nodes, unsigned replicas) {
    json request = {{"replicas", replicas}, {"nodes", {json::parse(ask("NODE").text)}}};
    for (unsigned number = 1; number < nodes; ++number) {
      const NodeEntry entry = entry_of(number, 3);
      request["nodes"].push_back({{"id", entry.id.hex()},
                                  {"address", entry.address.text()},
                                  {"host", entry.host},
                                  {"rack", entry.rack},
                                  {"run", "1"},
                                  {"copy", "1"},
                                  {"bus", entry.address.bus().text()},
                                  {"incarnation", 0},
                                  {"version", 2},
                                  {"first_run", false},
                                  {"protocol_level", kLowestProtocolLevel}});
    }
    return request;
  }

  void create(const json& request) {
    agent_->request(1, "CREATE", request.dump(), now_);
    turn();
    sync();
    for (const json& node : request["nodes"]) {
      const Header header{.cluster = agent_->map().cluster,
                          .node = *NodeId::parse(node["id"].get<std::string>()),
                          .run = RunId(1),
                          .version = {0, 2},
                          .roll = 1};
      if (header.node == id_of(0)) continue;
      agent_->receive(peer_.address,
                      make_datagram(key_of(id_of(0)), encoded(header), encoded(Message(MapSaved{true}))),
                      now_);
    }
    turn();
    ASSERT_TRUE(std::exchange(answers_, {}).at(0).ok);
  }
  void create() { create(creation(3, 0)); }

  // It still has one of the three seats.
  void create_with_this_node_spare() {
    json request = creation(3, 0);
    std::swap(request["nodes"][0], request["nodes"][2]);
    for (json& node : request["nodes"]) node["rack"] = node["host"] = "same";
    request["shards"] = 2;
    create(request);
    ASSERT_FALSE(agent_->map().recorded(id_of(0)));
  }

  std::string datagram(const Message& message, ClusterId cluster) const {
    const Header header{.cluster = cluster, .node = peer_.id, .run = RunId(1), .version = {0, 2}, .roll = 1};
    return make_datagram(key_of(id_of(0)), encoded(header), encoded(message));
  }

  void hear(const Message& message) {
    sent_.clear();
    agent_->receive(peer_.address, datagram(message, agent_->map().cluster), now_);
    turn();
  }

  template <typename Kind>
  const Kind* sent() const {
    const auto found = std::ranges::find_if(
        sent_, [](const Message& message) { return std::holds_alternative<Kind>(message); });
    return found == sent_.end() ? nullptr : &std::get<Kind>(*found);
  }

  Record record_in(std::uint64_t ballot_number) const {
    Record record = *agent_->map().record(ShardId(1));
    record.epoch = make_epoch(ballot_number, ShardId(1));
    return record;
  }
  Prepare request_in(std::uint64_t ballot_number) const {
    return {record_in(ballot_number).epoch, record_in(1).epoch};
  }

  const NodeEntry peer_ = entry_of(1, 3);
  const Instant now_{1s};
  std::uint64_t runs_ = 0;
  Files files_;
  std::optional<Agent> agent_;
  std::optional<Files> saving_;
  std::vector<Message> sent_;
  std::vector<Answer> answers_;
  std::vector<replication::Order> orders_;
};

TEST_F(AgentTest, AVoteAndItsRepeatWaitForTheSync) {
  create();
  hear(request_in(5));
  EXPECT_FALSE(sent<Promise>());
  hear(request_in(5));
  EXPECT_FALSE(sent<Promise>());
  sync();
  EXPECT_TRUE(sent<Promise>());
}

TEST(Timing, AnOperatorsRollCallIsNotStretchedWithoutBound) {
  EXPECT_EQ(Timing{{.node_timeout = 500ms}}.stretched(8).roll_call_lasts, 4s);
  EXPECT_EQ(Timing{{.node_timeout = 2s}}.stretched(8).roll_call_lasts, 8s);
  EXPECT_EQ(Timing{{.node_timeout = 10s}}.stretched(8).roll_call_lasts, 10s);
}

TEST_F(AgentTest, AReportCarriesAPromiseOnlyOnceItIsSynced) {
  create();
  const NodeEntry suspect = *agent_->map().node(id_of(2));
  hear(Check{.node = suspect.id, .run = suspect.run, .refused = true, .prepare = request_in(8)});
  EXPECT_FALSE(saving_);
  agent_->refused(suspect.address, now_);
  turn();
  EXPECT_FALSE(sent<Unreachable>());
  sync();
  ASSERT_TRUE(sent<Unreachable>());
  EXPECT_EQ(sent<Unreachable>()->promise.value().epoch, record_in(8).epoch);
  EXPECT_EQ(sent<Unreachable>()->promise.value().proposer, RunId(1));

  hear(Check{.node = suspect.id, .run = suspect.run, .refused = true, .prepare = request_in(4)});
  ASSERT_TRUE(sent<Unreachable>());
  EXPECT_FALSE(sent<Unreachable>()->promise);
}

TEST_F(AgentTest, AVoteThatCannotBeSavedIsNeverSent) {
  create();
  hear(request_in(5));
  sync(false);
  EXPECT_FALSE(sent<Promise>());
  hear(request_in(5));
  EXPECT_FALSE(sent<Promise>());
  EXPECT_FALSE(agent_->map().node(id_of(0))->can_vote);
}

TEST_F(AgentTest, AVoterReturnsWhatItAcceptedAndRefusesLowerEpochs) {
  create();
  hear(Accept{record_in(5)});
  sync();
  EXPECT_TRUE(sent<Accepted>());
  hear(request_in(4));
  EXPECT_EQ(sent<Reject>()->voted, record_in(5).epoch);
  hear(request_in(6));
  sync();
  EXPECT_EQ(sent<Promise>()->accepted, record_in(5));
}

TEST_F(AgentTest, ARestartedVoterAnswersOnlyForARenewal) {
  create();
  hear(Accept{record_in(5)});
  sync();
  start();
  hear(request_in(6));
  sync();
  EXPECT_FALSE(sent<Promise>());
  hear(RenewalPrepare{{1, RunId(1)}});
  sync();
  EXPECT_EQ(sent<RenewalPromise>()->voice, Tally::Voice::kRestarted);
  EXPECT_EQ(sent<RenewalPromise>()->accepted, std::vector{record_in(5)});

  files_.table.reset();
  start();
  hear(RenewalPrepare{{2, RunId(1)}});
  sync();
  EXPECT_EQ(sent<RenewalPromise>()->voice, Tally::Voice::kDoubtful);
}

TEST_F(AgentTest, DataOnDiskOutranksASavedMapThatCallsTheNodeASpare) {
  create_with_this_node_spare();
  start(Phase::kLoading);
  orders_.clear();
  agent_->report(replication::Status{CopyId(runs_), Phase::kLoading, ShardId(1)}, now_);
  turn();
  ASSERT_EQ(orders_.size(), 1);
  EXPECT_EQ(std::get<replication::View>(orders_[0]).shard, ShardId(1));
}

TEST_F(AgentTest, ANodeStaysOnAShardWhileItsClaimIsUnsettled) {
  create_with_this_node_spare();
  const auto form = [this](std::uint16_t shard) {
    hear(Assign{agent_->map().node(id_of(0))->version, ShardId(shard), true});
    sync();
    return agent_->map().node(id_of(0))->shard;
  };
  ASSERT_EQ(form(7), ShardId(7));
  hear(Promise{sent<Prepare>()->epoch, std::nullopt, agent_->map().node(id_of(0))->run});
  sync();
  const Epoch claimed = sent<Accept>()->record.epoch;
  EXPECT_EQ(form(8), ShardId(7));
  hear(Accepted{claimed});
  EXPECT_EQ(agent_->map().epoch(ShardId(7)), claimed);
}

TEST_F(AgentTest, AJoinerKeepsItsDataUntilItsPrimaryReleasesIt) {
  create_with_this_node_spare();
  const Record& record = *agent_->map().recorded(peer_.id);
  hear(Assign{agent_->map().node(id_of(0))->version, record.shard()});
  agent_->report(replication::Status{CopyId(runs_), Phase::kFollowing, record.shard()}, now_);
  turn();
  orders_.clear();
  hear(Assign{agent_->map().node(id_of(0))->version, std::nullopt});
  EXPECT_TRUE(orders_.empty());
  ASSERT_TRUE(sent<Quit>());
  hear(Released{sent<Quit>()->nonce, record});
  EXPECT_TRUE(std::get<replication::Unassign>(orders_.at(0)).discard);
}

TEST_F(AgentTest, AnotherClusterIsRefused) {
  create();
  agent_->receive(peer_.address, datagram(News{.records = {record_in(9)}}, ClusterId(1)), now_);
  EXPECT_EQ(agent_->map().epoch(ShardId(1)), record_in(1).epoch);
  EXPECT_EQ(agent_->stats().datagrams_refused, 1);
}

TEST_F(AgentTest, BadRequestsGetClearErrorsAndChangeNothing) {
  const auto error = [this](std::string_view verb, const std::string& argument) {
    const Answer answer = ask(verb, argument);
    return answer.ok ? "" : answer.text;
  };
  json twice = creation(3, 0);
  twice["nodes"].push_back(twice["nodes"][1]);
  EXPECT_THAT(error("nonsense", ""), HasSubstr("unknown verb"));
  EXPECT_THAT(error("drain", "{}"), HasSubstr("in no cluster"));
  EXPECT_THAT(error("CREATE", "{"), HasSubstr("bad argument"));
  EXPECT_THAT(error("CREATE", std::string(100000, '[')), HasSubstr("nested"));
  EXPECT_THAT(error("CREATE", R"({"replicas": -1})"), HasSubstr("from 0 to 8"));
  EXPECT_THAT(error("CREATE", creation(2, 1).dump()), HasSubstr("three nodes"));
  EXPECT_THAT(error("CREATE", creation(2, 2).dump()), HasSubstr("need 3 nodes"));
  EXPECT_THAT(error("CREATE", twice.dump()), HasSubstr("listed twice"));
  create();
  EXPECT_THAT(error("CREATE", creation(3, 0).dump()), HasSubstr("in a cluster already"));
  EXPECT_THAT(error("FORGET", R"({"node": "127.0.0.1:7001"})"), HasSubstr("is not FAIL"));
  EXPECT_THAT(error("DRAIN", R"({"rack": "rack-1"})"), HasSubstr("the shards need 3"));
  EXPECT_THAT(error("RESHARD", R"({"shards": 4})"), HasSubstr("join more"));
  EXPECT_THAT(error("RESHARD", R"({"shards": 2, "weights": [1]})"), HasSubstr("16384"));
  agent_->request(1, "STATUS", "", now_);
  turn();
  hear(PreVoteReply{sent<PreVote>()->nonce, Tally::Voice::kSeated});
  EXPECT_EQ(json::parse(answers_.at(0).text)["state"], "ok");
}

TEST(Fragments, ARepeatFillsTheGapsOfTheFirstTry) {
  Roll roll{.number = 1};
  for (unsigned number = 0; number < 500; ++number)
    roll.seats.push_back({id_of(number), RunId(~0ULL - number)});
  const std::vector<std::string> bodies = datagram_bodies(roll);
  ASSERT_GT(bodies.size(), 4);
  Reassembler reassembler;
  std::optional<std::string> whole;
  for (const std::size_t parity : {1, 1, 0}) {
    EXPECT_FALSE(whole);
    for (std::size_t index = parity; index < bodies.size(); index += 2) {
      EXPECT_LE(bodies[index].size(), kMaxBody);
      whole = reassembler.add(id_of(1), std::get<Fragment>(*decoded<Message>(bodies[index])));
    }
  }
  EXPECT_EQ(whole, encoded(Message(roll)));
}

TEST_F(AgentTest, IgnoresAMessageOfALaterRelease) {
  create();
  const std::string known = datagram(PullAgain{}, agent_->map().cluster);
  const std::string head = known.substr(0, known.size() - encoded(Message(PullAgain{})).size());
  agent_->receive(peer_.address, head + encoded(std::variant_size_v<Message>) + "anything", now_);
  EXPECT_EQ(agent_->stats().datagrams_refused, 0);
  hear(PreVote{7});
  EXPECT_TRUE(sent<PreVoteReply>());
}

}  // namespace
}  // namespace quorate::cluster
