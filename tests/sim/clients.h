// Traffic from clients that can reach every node, and whose maps are often out of date.
#pragma once

#include "sim/world.h"

namespace quorate::sim {

class Clients {
 public:
  explicit Clients(World& world);

  void start();
  void stop() { running_ = false; }
  const std::vector<Slot>& slots() const { return slots_; }
  // Runs the world until each key in `slots` has taken a write that ran after `since`, trying each one's
  // primary at every step. Returns false if `limit` passes first.
  bool await_writes(Instant since, Duration limit, Duration step = 100ms,
                    const SlotSet& slots = SlotSet::all());
  // Runs the world until the node replies. A node that is silent for five seconds leaves it in doubt.
  Outcome call(NodeNumber node, Command command);

  // Writes steadily to every slot for that long. Returns the longest that any of them took no write.
  Duration longest_outage(Duration span);

 private:
  void send_burst();
  NodeNumber target(std::size_t key);
  NodeNumber primary(Slot slot) const;

  World& world_;
  std::vector<Slot> slots_;
  std::vector<Nodes> former_primaries_;  // For each key, with the present one last.
  bool running_ = false;
  bool scheduled_ = false;
};

}  // namespace quorate::sim
