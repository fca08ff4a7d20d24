// Requests and news that go by way of a coordinator, and what happens when that fails.
#include "sim/stories/rounds.h"

#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using namespace cluster;  // NOLINT(google-build-using-namespace)

Plan with_rounds(Plan plan) {
  plan.cluster.large_roll = 0;
  return plan;
}

// Seven racks of two hosts.
Plan thirty_shards() {
  return {.shards = 30, .racks = 7, .nodes_per_host = 7, .keys_per_shard = 1, .command_gap = 20ms};
}

NodeNumber coordinator_of(Story& story) {
  return story.number_of(story.process(0)->agent().map().roll().seats.back().node);
}

unsigned shard_without_coordinator(Story& story) { return story.primary(0) == coordinator_of(story) ? 1 : 0; }

// No bulletin or gossip brings a record. A petition still may.
bool keeps_records_secret(const Message& message, bool from_the_coordinator_too) {
  const auto* petition = std::get_if<Petition>(&message);
  const News* news = petition && from_the_coordinator_too ? std::get_if<News>(&petition->request)
                                                          : std::get_if<News>(&message);
  return !std::holds_alternative<Bulletin>(message) && !std::holds_alternative<RelayBatch>(message) &&
         (news == nullptr || news->records.empty());
}

void cut_stream(Story& story, NodeNumber primary, NodeNumber replica) {
  story.network.impair({primary}, {replica}, {kLinkPackets});
  story.await("evict");
  story.run_for(1s);
}

enum class Barred { kTellers, kRelays };

// As each relay does when a check comes by way of it, which only a sample's does by itself.
void share_refusals(Story& story, const Nodes& relays, NodeNumber victim, const std::vector<Seat>& seats) {
  const cluster::NodeEntry& suspect = story.process(victim)->agent().map().self();
  for (const NodeNumber relay : relays) {
    for (const Seat& seat : seats) {
      const NodeNumber voter = story.number_of(seat.node);
      if (voter != relay && voter != victim && story.machine(voter).host == story.machine(relay).host)
        story.deliver(relay, voter, cluster::Finding{suspect.id, suspect.run, true});
    }
  }
}

// The first voter of each host is its teller, and the one with the lowest id is its relay. A firewall drops
// or refuses whatever they and the replicas send to a primary. Most voters can still reach that primary.
void bar_a_primary_to_one_voter_of_each_host(Barred voters, bool refusing) {
  Plan plan{.shards = 48, .racks = 4, .nodes_per_host = 12, .keys_per_shard = 1, .command_gap = 50ms};
  Story story(plan);
  story.run_for(2s);
  const NodeNumber victim = story.primary(0);
  std::vector<Seat> seats = story.process(victim)->agent().map().roll().seats;
  if (voters == Barred::kRelays) std::ranges::sort(seats, {}, &Seat::node);
  std::set<unsigned> hosts;
  Nodes barred{story.copies(0)[1], story.copies(0)[2]};
  for (const Seat& seat : seats) {
    const NodeNumber voter = story.number_of(seat.node);
    if (voter != victim && hosts.insert(story.machine(voter).host).second) barred.push_back(voter);
  }
  EXPECT_LT(2 * barred.size(), seats.size());
  story.network.impair({victim}, barred, {});
  const auto failed = [&] {
    return std::ranges::any_of(barred, [&](NodeNumber node) {
      return !story.process(node)
                  ->agent()
                  .map()
                  .node(story.process(victim)->agent().map().self().id)
                  ->alive();
    });
  };
  for (const Instant end = story.now() + 2s; story.now() < end; story.run_for(2ms)) {
    if (failed())
      throw Violation{"a FAIL with no majority",
                      fmt::format("{} of {} voters were cut off", hosts.size(), seats.size())};
    for (const NodeNumber node : refusing ? barred : Nodes())
      story.process(node)->refused(story.machine(victim).address);
    if (voters == Barred::kRelays && refusing) share_refusals(story, barred, victim, seats);
  }
  EXPECT_GT(story.events("suspect"), 0);
  story.heal();
}

}  // namespace

void a_primary_is_cut_from_its_shard_and_the_tellers() {
  bar_a_primary_to_one_voter_of_each_host(Barred::kTellers, false);
}

void a_primary_refuses_its_shard_and_the_relays() {
  bar_a_primary_to_one_voter_of_each_host(Barred::kRelays, true);
}

void only_the_coordinator_knows_the_base_of_an_eviction() {
  Story story(with_rounds({.shards = 5, .replicas = 3, .racks = 4}));
  const Nodes copies = story.copies(shard_without_coordinator(story));
  story.filter = [](NodeNumber, NodeNumber, std::string_view bytes) {
    return keeps_records_secret(message_in(bytes), false);
  };
  cut_stream(story, copies[0], copies[1]);
  cut_stream(story, copies[0], copies[2]);
  const Nodes knowing{copies[0], copies[3], coordinator_of(story)};
  story.lose(knowing, Loss::kPause);
  story.run_for(3s);
  story.regain(knowing, Loss::kPause);
  story.heal();
}

void an_evicted_replica_stands_by_way_of_a_coordinator() {
  Story story(with_rounds({.shards = 5}));
  const Nodes copies = story.copies(shard_without_coordinator(story));
  story.filter = [](NodeNumber, NodeNumber, std::string_view bytes) {
    return keeps_records_secret(message_in(bytes), true);
  };
  cut_stream(story, copies[0], copies[1]);
  story.network.impair({copies[2]}, story.all(), {Story::kinds<Petition, Check, Prepare>()});
  story.kill(copies[0]);
  story.run_for(1s);
  story.heal();
}

// No voter hears of the eviction, but the coordinator gets their old answers again.
void the_answers_to_an_earlier_round_come_late() {
  Story story(with_rounds({.shards = 5}));
  const NodeNumber coordinator = coordinator_of(story);
  const Nodes copies = story.copies(shard_without_coordinator(story));
  std::vector<std::pair<NodeNumber, std::string>> counts;
  story.filter = [&](NodeNumber from, NodeNumber, std::string_view bytes) {
    if (std::holds_alternative<Count>(message_in(bytes))) counts.emplace_back(from, bytes);
    return true;
  };
  cut_stream(story, story.primary(2), story.candidate(2));
  story.filter = [](NodeNumber, NodeNumber, std::string_view bytes) {
    return keeps_records_secret(message_in(bytes), true);
  };
  const auto unheard = story.network.impair(story.all(), story.all(), {Story::kinds<Agenda, Accept>()});
  story.network.impair({copies[0]}, {copies[1]}, {kLinkPackets});
  for (unsigned i = 0; i < 100; ++i) {
    for (const auto& [from, bytes] : counts)
      story.process(coordinator)->receive(story.machine(from).address, bytes);
    story.run_for(10ms);
  }
  story.lose({copies[0], copies[2]}, Loss::kPause);
  story.network.mend(unheard);
  story.run_for(3s);
  story.regain({copies[0], copies[2]}, Loss::kPause);
  story.heal();
}

namespace {

STORY(Rounds, CarryEveryBallotOfALostRack) {
  for (const Loss loss : {Loss::kKill, Loss::kPause}) {
    for (const unsigned racks_away : {0, 1}) {
      Story story(thirty_shards());
      story.run_for(2s);
      unsigned plain = 0;
      story.filter = [&](NodeNumber, NodeNumber, std::string_view bytes) {
        plain += Story::kinds<Prepare, Accept, RelayBatch>() >> kind_of(bytes) & 1;
        return true;
      };
      const Nodes rack = story.rack((story.machine(coordinator_of(story)).rack + racks_away) % 7);
      story.lose(rack, loss);
      EXPECT_LT(story.outage(), loss == Loss::kKill ? 0.06 : 0.2);
      EXPECT_EQ(plain, 0);
      story.regain(rack, loss);
      story.heal();
    }
  }
}

STORY(Rounds, GoOnWhenTheCoordinatorIsLostWithAPrimaryElsewhere) {
  for (const Loss loss : {Loss::kKill, Loss::kPause}) {
    Story story(thirty_shards());
    story.run_for(2s);
    const NodeNumber coordinator = coordinator_of(story);
    unsigned shard = 0;
    while (story.machine(story.primary(shard)).rack == story.machine(coordinator).rack) ++shard;
    story.lose({coordinator}, loss);
    story.kill(story.primary(shard));
    EXPECT_LT(story.outage(story.record(shard).slots), 0.2);
  }
}

STORY(Rounds, ThatGetNowhereLeaveTheVotersToBeAskedDirectly) {
  for (const Packets lost : {Story::kinds<Petition>(), Story::kinds<Ruling>(), Story::kinds<Agenda>(),
                             Story::kinds<Count>(), Story::kinds<Bulletin>()}) {
    Story story(thirty_shards());
    story.run_for(2s);
    story.network.impair(story.all(), story.all(), {lost});
    story.lose(story.rack(0), Loss::kKill);
    EXPECT_LT(story.outage(), 1) << std::countr_zero(lost);
  }
}

STORY(Rounds, FailNoNodeWhosePortRefusesOnlyTheTellers) {
  bar_a_primary_to_one_voter_of_each_host(Barred::kTellers, true);
}

STORY(Relays, FailNoNodeThatIsSilentOnlyToThem) {
  bar_a_primary_to_one_voter_of_each_host(Barred::kRelays, false);
}

// A dying process is silent before its port closes.
STORY(Rounds, DoNotWaitOutTheSilenceOfAPortThatHasSinceClosed) {
  Story story(thirty_shards());
  story.run_for(2s);
  const unsigned shard = shard_without_coordinator(story);
  story.lose({story.primary(shard)}, Loss::kPause);
  story.await("suspect", story.candidate(shard));
  story.run_for(5ms);
  story.kill(story.primary(shard));
  EXPECT_TRUE(story.run_until([&] { return story.events("take-over") == 1; }, 30ms, 1ms));
}

STORY(Rounds, KnockOnAClosedPortAndDoNotProbeItToo) {
  Story story(thirty_shards());
  story.run_for(2s);
  const NodeNumber primary = story.primary(shard_without_coordinator(story));
  unsigned probes = 0;
  story.drop<Probe>([&](NodeNumber, NodeNumber to, const Probe&) {
    probes += to == primary;
    return false;
  });
  story.kill(primary);
  story.await("take-over");
  EXPECT_LT(probes, 5);
}

}  // namespace
}  // namespace quorate::sim
