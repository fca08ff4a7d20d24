// Tells a follower's agent when the stream from the primary has stopped. A primary promises no steady flow,
// so the limit follows the gaps that it has lately left: under load that is far quicker than the bus's
// probes.
#pragma once

#include "replication/context.h"
#include "replication/recent_worst.h"

namespace quorate::replication {

class PrimaryWatch {
 public:
  explicit PrimaryWatch(Context& context);

  void heard(Instant now);
  // Returns when to call again.
  Instant turn(Instant now);

 private:
  Context& context_;
  NodeId primary_;
  RecentWorst gaps_;
  Instant heard_at_ = kNever;
  Instant report_at_ = kNever;
  bool quiet_ = false;
};

}  // namespace quorate::replication
