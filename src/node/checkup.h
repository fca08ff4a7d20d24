// Looks over a node about once a second, and keeps its Health up to date.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "cluster/state/vitals.h"

namespace quorate::node {

class Server;

class Checkup {
 public:
  void run(Server& server, Instant now);

 private:
  // Makes a state of a count of refusals, so that a node on the edge does not flood the log and the bus.
  class Recent {
   public:
    bool grew(std::uint64_t count, Instant now);

   private:
    std::uint64_t seen_ = 0;
    Instant until_{};
  };

  void check_limits(Server& server, Instant now);
  void check_copy(Server& server, Instant now);
  void publish(Server& server);

  cluster::Vitals published_;
  Recent out_of_memory_;
  Recent rejected_;
  Recent shed_;
  Recent failed_snapshots_;
};

}  // namespace quorate::node
