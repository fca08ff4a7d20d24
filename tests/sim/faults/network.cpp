// Faults in the network.
#include <fmt/ranges.h>

#include "sim/faults/faults.h"
#include "sim/words.h"

namespace quorate::sim {

void Faults::partition(const Nodes& victims, Duration lasting) {
  Nodes others = world_.all_but(victims);
  if (others.empty() || stage_.random.chance(0.35))
    others = world_.nodes([&](NodeNumber) { return stage_.random.chance(0.5); });
  const std::uint64_t direction = stage_.random.below(4);
  const std::uint64_t protocols = stage_.random.below(6);
  const Impairment cut{protocols == 0 ? kLinkPackets : (protocols == 1 ? kDatagrams : ~Packets{})};
  stage_.trace(Detail::kSteps, kNobody, "* cut {} n{} {} n{} for {:.3f} s",
               protocols == 0 ? "links" : (protocols == 1 ? "datagrams" : "all"), fmt::join(victims, ",n"),
               direction == 0 ? "<-" : (direction == 1 ? "->" : "<->"), fmt::join(others, ",n"),
               seconds(lasting));
  const auto id = direction == 0 ? world_.network.impair(others, victims, cut, true)
                                 : world_.network.impair(victims, others, cut, direction == 1);
  hide_for(lasting, [this, id] { world_.network.mend(id); });
}

void Faults::degrade_network(const Nodes& victims, Duration lasting) {
  const Impairment harm{.loss = stage_.pick(std::array{0.0, 0.02, 0.2, 0.5}),
                        .duplication = stage_.pick(std::array{0.0, 0.1, 0.5}),
                        .delay = stage_.any_scale(100us, 500ms),
                        .stragglers = stage_.pick(std::array{0.0, 0.05, 0.4})};
  const Nodes affected = stage_.random.chance(0.5) ? victims : world_.all();
  note("lose, repeat and delay the packets of", affected, 2 * lasting);
  const auto id = world_.network.impair(affected, world_.all(), harm);
  hide_for(2 * lasting, [this, id] { world_.network.mend(id); });
}

// Holding up one step of a protocol keeps its rivals and its other steps racing for far longer.
void Faults::censor(const Nodes& victims, Duration lasting) {
  using namespace cluster;  // NOLINT(google-build-using-namespace)
  static const std::vector<Message> kSteps{News{},
                                           News{},
                                           Pull{},
                                           Renewal{},
                                           Roll{},
                                           Unreachable{},
                                           Prepare{},
                                           Promise{},
                                           Accept{},
                                           Accept{},
                                           Accepted{},
                                           Accepted{},
                                           Reject{},
                                           RenewalPrepare{},
                                           RenewalPromise{},
                                           RenewalAccept{},
                                           RenewalAccepted{},
                                           RenewalChosen{},
                                           RenewalReject{},
                                           Yielded{},
                                           Assign{},
                                           RenewalHeartbeat{},
                                           RelayBatch{},
                                           Quit{},
                                           Released{}};
  Impairment harm{.packets = 0,
                  .loss = stage_.pick(std::array{0.0, 0.5, 0.9, 1.0}),
                  .delay = stage_.any_scale(20ms, 3s),
                  .stragglers = 0.1};
  std::string what = "hold up";
  do {
    const Message step = stage_.pick(kSteps);
    harm.packets |= 1ULL << step.index();
    what += " " + words(step);
  } while (stage_.random.chance(0.6));
  static const std::vector<std::pair<Message, Message>> kInARound{{Prepare{}, Petition{}},
                                                                  {Promise{}, Ruling{}},
                                                                  {Accept{}, Agenda{}},
                                                                  {Accepted{}, Count{}},
                                                                  {News{}, Bulletin{}}};
  for (const auto& [plain, counterpart] : kInARound)
    harm.packets |= (harm.packets >> plain.index() & 1) << counterpart.index();
  const Nodes affected = stage_.random.chance(0.4) ? victims : world_.all();
  note((what + " for").c_str(), affected, 3 * lasting);
  const auto id = world_.network.impair(affected, world_.all(), harm);
  hide_for(3 * lasting, [this, id] { world_.network.mend(id); });
}

void Faults::reset_links(const Nodes& victims, Duration /*lasting*/) {
  note("reset links of", victims, 0us);
  for_processes(victims, [&](Process& process) {
    for (Socket* socket : process.data().sockets()) {
      if (stage_.random.chance(0.7)) socket->reset(stage_.random.chance(0.3));
    }
  });
}

// A host's queues hold from a few milliseconds of packets to a few seconds' worth.
void Faults::congest(const Nodes& /*victims*/, Duration lasting) {
  const unsigned nodes_per_host = world_.plan.nodes_per_host;
  const Capacity capacity{nodes_per_host * stage_.pick(std::array{30U, 100U, 300U, 1000U}),
                          nodes_per_host * stage_.pick(std::array{4U, 20U, 100U})};
  stage_.trace(Detail::kSteps, kNobody, "* limit hosts to {} packets a second, {} queued, for {:.3f} s",
               capacity.packets_per_second, capacity.queue, seconds(2 * lasting));
  world_.network.limit(capacity);
  hide_for(2 * lasting, [this] { world_.network.limit({}); });
}

}  // namespace quorate::sim
