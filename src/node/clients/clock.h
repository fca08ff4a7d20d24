// The time, as a request's path reads it. The simulator replaces the machine's.
#pragma once

#include "os/cluster_time.h"

namespace quorate::node {

class Clock {
 public:
  struct ClusterTime {
    bool known;  // It is read first, as os::knows_cluster_time() demands.
    std::int64_t unix_micros;
  };

  static Clock& of_machine() {
    static Clock clock;
    return clock;
  }

  virtual ~Clock() = default;
  virtual Instant now() { return os::now(); }
  // `now` must have just been read.
  virtual ClusterTime cluster_time(Instant now) {
    return {os::knows_cluster_time(), os::cluster_micros(now)};
  }
};

}  // namespace quorate::node
