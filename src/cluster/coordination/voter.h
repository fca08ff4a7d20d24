// A seat's part in a round: it answers its teller's Agenda, with one sync for all of the questions.
#pragma once

#include "cluster/detection/detector.h"
#include "cluster/paxos/acceptor.h"

namespace quorate::cluster {

class Voter {
 public:
  Voter(const LocalMap& map, Outbox& outbox, Acceptor& acceptor, AcceptorStore& store, Detector& detector)
      : map_(map), outbox_(outbox), acceptor_(acceptor), store_(store), detector_(detector) {}

  void on(const Sender& teller, const Agenda& agenda);

 private:
  const LocalMap& map_;
  Outbox& outbox_;
  Acceptor& acceptor_;
  AcceptorStore& store_;
  Detector& detector_;
};

}  // namespace quorate::cluster
