// Losses past what the cluster can prove, where an operator has to step in.
#include "drill/ballast.h"
#include "drill/scenario.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

using Obstacle = std::optional<std::string>;

client::Client connect(Drill& drill, std::size_t node) {
  return {drill.fleet.addresses()[node], drill.fleet.access(), 5s};
}

// Sends a command to the cluster that `node` belongs to.
std::string call(Drill& drill, std::size_t node, const client::Command& command) try {
  client::Client client = connect(drill, node);
  return pipeline(client::SlotMap::fetch(client), drill.fleet.access(), {command}).at(0).second.describe();
} catch (const std::runtime_error& error) {
  return error.what();
}

// Does what `quorate recover --all --gone` does, and says yes to everything.
void recover(Drill& drill, std::size_t node, const Nodes& gone = {}) {
  std::vector<std::string> names;
  for (const std::size_t lost : gone) names.push_back(drill.fleet.addresses().at(lost).text());
  drill.expect("recovery", "RECOVER to revive every shard", kHealingLimit, [&]() -> Obstacle {
    const std::optional<tools::Json> report = drill.inspector.ask(node, "RECOVER", {{"all", true}});
    if (!report) return "it is refused";
    const bool roll_lost = report->at("roll_lost");
    const std::size_t dead = report->at("shards").size();
    if (!roll_lost && dead == 0) {
      return drill.inspector.status(node, "state") == "down" ? "the cluster is still down" : Obstacle();
    }
    drill.timeline.note("accept the loss of {}",
                        roll_lost ? "the roll" : fmt::format("{} shards' last writes", dead));
    drill.inspector.ask(node, "RECOVER", {{"all", true}, {"gone", names}, {"confirm", report->at("token")}});
    drill.hold(1s);
    return "it still finds something lost";
  });
}

void expect_value(Drill& drill, std::size_t node, const std::string& key, const std::string& value) {
  drill.expect("acknowledged writes", fmt::format("{} to be {}", key, value), kPromotionLimit,
               [&]() -> Obstacle {
                 const std::string found = call(drill, node, {"GET", key});
                 return found == check::notation::bulk(value) ? Obstacle() : "the answer is " + found;
               });
}

// With ack-after memory the last writes are gone, so the shards must wait for an operator.
void blackout(Drill& drill) {
  std::vector<std::string> holds;
  for (const client::SlotMap::Range& range : drill.slot_map().ranges) {
    unsigned number = 0;
    const SlotSet slots(range.slots.first, range.slots.last);
    while (!slots.contains(key_slot(fmt::format("hold:{}", number)))) ++number;
    client::Client client(range.primary, drill.fleet.access(), kPromotionLimit);
    client.demand({"SET", holds.emplace_back(fmt::format("hold:{}", number)), "held"});
    client.demand({"WAITAOF", "1", std::to_string(drill.fleet.plan().replicas), "0"});
  }
  drill.timeline.note("each shard has a fare hold, followed by WAITAOF");
  drill.fleet.cut_power(drill.fleet.all());
  drill.fleet.repair();
  drill.expect_refusal(SlotSet::all(), 5s);
  drill.give_up(SlotSet::all());
  drill.stop_load();

  recover(drill, 0);
  for (const std::string& key : holds) expect_value(drill, 0, key, "held");
  drill.give_up({});
}

// They freeze first, so that none lives long enough to drop another from the record.
void cut_power_at_once(Drill& drill, const Nodes& nodes) {
  drill.fleet.pause(nodes);
  drill.fleet.cut_power(nodes);
}

// Two older logs agree with each other, and only the copy that is still away shows that they are old.
void older_folders(Drill& drill) {
  for (const bool primary_intact : {true, false}) {
    const View::Shard shard = drill.any_shard();
    const Nodes rolled_back =
        shard.members() - Nodes{primary_intact ? shard.primary() : drill.any_of(shard.replicas())};
    drill.fleet.back_up(rolled_back);
    drill.hold(300ms);
    cut_power_at_once(drill, shard.members());
    drill.fleet.start(rolled_back, Folder::kOlder);
    drill.expect_refusal(shard.slots, 5s);
    drill.heal();
  }
}

// The load goes on, so the history shows whether the recovery lost anything.
void machine_stays_dark(Drill& drill) {
  const View::Shard shard = drill.any_shard();
  cut_power_at_once(drill, shard.members());
  drill.fleet.start(shard.replicas());
  drill.expect_refusal(shard.slots, 5s);
  recover(drill, drill.any_of(shard.replicas()));
  drill.expect_writes();
  drill.fleet.start({shard.primary()}, Folder::kEmpty);
  drill.heal();
}

// Takes the nodes down one by one, each by a crash or a power cut, and brings them back in another order.
void wreck(Drill& drill, const Nodes& victims) {
  Random& random = drill.random;
  const Duration spread = random.chance(0.4) ? 0ms : random.chance(0.5) ? 20ms : 300ms;
  const double power_cuts = random.fraction();
  for (Nodes left = victims; !left.empty();) {
    const Nodes batch = spread == 0ms ? left : Nodes{drill.any_of(left)};
    drill.fleet.kill(batch);
    left = left - batch;
    drill.hold(random.between(0ms, spread));
  }
  Nodes unpowered = victims;
  std::erase_if(unpowered, [&](std::size_t) { return !random.chance(power_cuts); });
  if (!unpowered.empty()) drill.fleet.cut_power(unpowered, random.chance(0.2));

  // Disks that lose what they had synced can be outvoted only while they are few.
  const std::size_t liar = drill.any_of(victims);
  for (Nodes left = victims; !left.empty();) {
    const std::size_t node = drill.any_of(left);
    left.erase(node);
    const Folder honest = random.chance(0.1) ? Folder::kEmpty : Folder::kSame;
    drill.fleet.start({node}, node == liar ? static_cast<Folder>(random.below(4)) : honest);
    drill.hold(random.between(0ms, random.chance(0.1) ? 1500ms : spread));
  }
}

// The cluster need not recover from these, but whatever it serves must be right.
void havoc(Drill& drill) {
  for (const Instant end = os::now() + drill.options.duration; os::now() < end;) {
    const View::Shard shard = drill.any_shard();
    drill.fleet.back_up(shard.members());
    drill.hold(drill.random.between(0ms, 300ms));
    if (drill.random.chance(0.3)) {
      drill.fleet.pause({drill.any_of(shard.members())});
      drill.hold(drill.random.between(0ms, 1s));
    }
    wreck(drill, drill.random.chance(0.5) ? shard.members() : drill.fleet.all());
    if (const SlotSet dead = drill.unserved(5s); !dead.empty()) {
      drill.timeline.note("slots {} wait for an operator", dead.text());
      return drill.give_up(dead);
    }
    drill.heal();
  }
}

// An operator calls the larger site gone, though it is in fact alive.
void split_brain(Drill& drill) {
  drill.stop_load();
  const Nodes site = drill.fleet.rack_of(drill.any_shard().primary());
  const std::map<std::size_t, std::string> sides = {{*site.begin(), "small"},
                                                    {*(drill.fleet.all() - site).begin(), "large"}};
  drill.fleet.isolate(site);
  drill.expect("recovery", "the small site to miss the roll", kHealingLimit, [&]() -> Obstacle {
    const std::optional<tools::Json> report = drill.inspector.ask(*site.begin(), "RECOVER");
    return report && report->at("roll_lost") == true ? Obstacle() : "RECOVER does not call it lost";
  });
  drill.expect("recovery", "the small site to report trouble", kPromotionLimit, [&]() -> Obstacle {
    return drill.inspector.status(*site.begin(), "problems").empty() ? "STATUS lists no problem" : Obstacle();
  });
  const std::optional<tools::Json> report = drill.inspector.ask(*site.begin(), "RECOVER");
  drill.expect("recovery", "a refusal to make a second side", kPromotionLimit, [&]() -> Obstacle {
    const bool refused = report && !report->at("refusal").is_null() &&
                         !drill.inspector.ask(*site.begin(), "RECOVER", {{"confirm", report->at("token")}});
    return refused ? Obstacle() : "RECOVER goes on beside silent nodes";
  });
  recover(drill, *site.begin(), drill.fleet.all() - site);
  for (const auto& [node, name] : sides) {
    drill.expect("recovery", fmt::format("the {} site to take a write", name), kHealingLimit,
                 [&, node = node, name = name]() -> Obstacle {
                   const std::string answer = call(drill, node, {"SET", "site", name});
                   return answer == "OK" ? Obstacle() : "the answer is " + answer;
                 });
  }
  drill.fleet.repair_network();
  for (const std::size_t node : drill.fleet.all() - site) {
    drill.expect("recovery", "the large site to stop", kHealingLimit, [&]() -> Obstacle {
      const std::string answer = call(drill, node, {"SET", "site", "large"});
      return answer.find("quorate recover") != std::string::npos ? Obstacle() : "the answer is " + answer;
    });
  }
  drill.hold(3s);
  expect_value(drill, *site.begin(), "site", "small");
  drill.timeline.note("the recovered site kept its history, and the other has stopped");

  // The other has lost nothing, so an operator who regrets the recovery can go back to it.
  drill.fleet.kill(drill.fleet.all());
  drill.fleet.start(drill.fleet.all() - site);
  drill.expect_refusal(SlotSet::all(), 3s);
  recover(drill, *(drill.fleet.all() - site).begin(), site);
  drill.fleet.start(site, Folder::kEmpty);
  drill.expect("recovery", "the large site to serve again", kHealingLimit, [&]() -> Obstacle {
    const std::string answer = call(drill, *(drill.fleet.all() - site).begin(), {"GET", "site"});
    return answer.find("large") != std::string::npos ? Obstacle() : "the answer is " + answer;
  });
}

}  // namespace

Scenarios disaster_scenarios() {
  return {
      {"blackout",
       "cut the power to every machine, with ack-after memory, and then recover",
       blackout,
       Scenario::kDisks,
       3,
       0,
       {"ack-after=memory"}},
      {"older-folders", "cut a shard's power, and start all but one node from older folders", older_folders,
       Scenario::kDisks, 5},
      {"stays-dark", "cut a shard's power, and recover without its primary's machine", machine_stays_dark,
       Scenario::kDisks, 5},
      {"havoc", "wreck more than the cluster need survive, until it refuses or the duration ends", havoc,
       Scenario::kDisks},
      {"split-brain", "force the small side of a split to recover, then join the sides", split_brain,
       Scenario::kNetwork, 3, 9},
  };
}

}  // namespace quorate::drill
