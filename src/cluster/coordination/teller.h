// One host's part in a round. The teller checks each suspect on the host's behalf, puts the questions to the
// host's voters, and returns their answers in one datagram. It remembers nothing that it has answered, and
// one that fails only loses its host's votes until the coordinator asks another. A captain does the same
// for several hosts, and leaves the checking to their tellers.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "cluster/detection/indirect_prober.h"

namespace quorate::cluster {

class Teller {
 public:
  Teller(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, IndirectProber& prober)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), prober_(prober) {}

  void on(const Sender& asker, const Agenda& agenda);
  void on(const Sender& from, const Count& count);
  void turn();  // After the prober's.

 private:
  // What is under way for one coordinator, under one roll.
  struct Errand {
    Sender asker;
    Tier askers_tier = Tier::kCoordinator;
    RoundId round;
    std::vector<std::uint16_t> seats;
    Instant until;
    std::map<std::uint64_t, Question> waiting;  // For evidence, by serial.
    std::vector<Question> ready;
    Instant poll_at = kNever;
    Instant polled_at{};
    std::size_t unanswered = 0;
    std::map<std::uint16_t, Answers> answers;  // By seat.
    Instant count_at = kNever;
  };

  const NodeEntry* suspect_in(const Question& question) const;
  void pass_on(Errand& errand, Agenda agenda);
  void await(Errand& errand, std::size_t answers);
  void sift(Errand& errand);
  void poll(Errand& errand);
  void send_count(Errand& errand);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  IndirectProber& prober_;
  std::map<std::pair<RunId, Tier>, Errand> errands_;  // By coordinator, and this node's tier.
};

}  // namespace quorate::cluster
