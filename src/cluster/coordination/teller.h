// One host's part in a round. The teller puts the questions to the host's voters, and returns their answers
// in one datagram. It judges nothing, and one that fails only loses its host's votes until the coordinator
// asks another. A captain does the same for several hosts, by way of their tellers.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "cluster/coordination/precincts.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Teller {
 public:
  Teller(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox) {}

  void on(const Sender& asker, const Agenda& agenda);
  void on(const Sender& from, const Count& count);
  void turn();

 private:
  // What is under way for one coordinator, under one roll.
  struct Errand {
    Sender asker;
    Tier askers_tier = Tier::kCoordinator;
    RoundId round;
    Instant polled_at{};
    std::vector<std::uint16_t> expected;       // The seats that are neither FAIL nor suspects.
    std::vector<std::uint16_t> awaited;        // Those of them that have not answered as the others have.
    std::map<std::uint16_t, Answers> answers;  // By seat.
    Instant count_at = kNever;
  };

  void pass_on(Agenda agenda, const Suspects& suspects);
  void poll(Agenda agenda);
  void send_count(Errand& errand);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  std::map<std::pair<RunId, Tier>, Errand> errands_;  // By coordinator, and this node's tier.
};

}  // namespace quorate::cluster
