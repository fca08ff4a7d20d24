// A replica's side of READONLY: it passes its clients' reads to the primary, over one link for all of them.
// The reads stay in their client's input until they are answered, so after any fault they are simply offered
// again, to this node if it leads by then.
#pragma once

#include "node/clients/lost_slots.h"
#include "node/live/live_config.h"
#include "node/reads/line.h"
#include "serving/service.h"

namespace quorate::node::reads {

// Whether the primary may run this request for a client that it cannot see.
bool is_forwardable(const commands::Prepared& request, const commands::Need& need);

class Forwarder {
 public:
  Forwarder(Links& links, const replication::ShardCopy& replica, commands::Executor& executor,
            const serving::Router& router, const LostSlots& lost_slots, const LiveConfig& live, Stats& stats)
      : line_(links),
        replica_(replica),
        executor_(executor),
        router_(router),
        lost_slots_(lost_slots),
        live_(live),
        stats_(stats) {}

  // Sends the reads at the start of `input`, if it starts with any that the primary should answer. The result
  // writes their replies and sets the client's `answered_input`.
  LateAnswer forward(Connection& client, std::string_view input, Instant now);

  // Call it when the View changes. It gives up on a primary that has been replaced.
  void follow_view();
  Line& line() { return line_; }

 private:
  // Some reads, or one write.
  struct Batch {
    std::size_t size;
    bool is_write = false;
  };

  Batch measure(const Connection& client, std::string_view input);
  bool belongs_here(const Connection& client, const commands::Prepared& request);

  Line line_;
  const replication::ShardCopy& replica_;
  commands::Executor& executor_;
  const serving::Router& router_;
  const LostSlots& lost_slots_;
  const LiveConfig& live_;
  Stats& stats_;
  Tenure tenure_;  // Of the primary at the link's other end.
  resp::Request request_;
};

}  // namespace quorate::node::reads
