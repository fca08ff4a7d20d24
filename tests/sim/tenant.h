// What a node's data thread may serve in place of the Front and its Lists.
#pragma once

#include "serving/service.h"
#include "sim/thread.h"

namespace quorate::sim {

class Tenant {
 public:
  struct Home {
    Stage& stage;
    NodeNumber node;
    const Clock& clock;
    Thread& thread;
  };

  virtual ~Tenant() = default;

  virtual replication::Dataset& dataset() = 0;
  // Comes before any of the calls below. The copy is destroyed first.
  virtual void attach(replication::ShardCopy& replica) = 0;
  virtual void update(cluster::RoutingUpdate update) = 0;
  // The whole turn of the thread, with that of the copy.
  virtual Instant turn() = 0;
  // As replication::Host has them.
  virtual void release(const replication::Progress& progress) = 0;
  virtual void abandon() = 0;
};

}  // namespace quorate::sim
