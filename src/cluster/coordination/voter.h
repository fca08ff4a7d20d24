// A seat's part in a round. It checks each suspect for itself (E1), and answers its teller, with one sync for
// all of the questions that are ready.
#pragma once

#include <map>
#include <vector>

#include "cluster/detection/detector.h"
#include "cluster/paxos/acceptor.h"

namespace quorate::cluster {

class Voter {
 public:
  Voter(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Acceptor& acceptor,
        AcceptorStore& store, Detector& detector)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        acceptor_(acceptor),
        store_(store),
        detector_(detector) {}

  void on(const Sender& teller, const Agenda& agenda);
  void turn();  // After the detector's.

 private:
  // The questions that one coordinator has put, under one roll.
  struct Hearing {
    Sender teller;
    RoundId round;
    std::map<std::uint64_t, Question> waiting;  // By serial.
    Instant answer_at = kNever;
  };

  const NodeEntry* suspect_in(const Question& question) const;
  std::optional<bool> finding(const Hearing& hearing, const Question& question) const;
  void answer(Hearing& hearing);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Acceptor& acceptor_;
  AcceptorStore& store_;
  Detector& detector_;
  std::map<RunId, Hearing> hearings_;  // By coordinator.
};

}  // namespace quorate::cluster
