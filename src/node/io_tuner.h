// Sets the number of threads that read and write clients' sockets for the data thread.
#pragma once

#include "net/io_scaler.h"
#include "node/settings/settings.h"
#include "node/stats.h"

namespace quorate::node {

class IoTuner {
 public:
  IoTuner(net::IoThreads& threads, const Settings& settings, const Stats& stats)
      : threads_(threads), scaler_(threads), settings_(settings), stats_(stats) {}

  // Call it every turn of the data thread. It returns when it is next due.
  Instant tick(Instant now);

 private:
  struct Traffic {
    std::uint64_t commands = 0, reads = 0, bytes = 0;
  };

  net::IoThreads& threads_;
  net::IoScaler scaler_;
  const Settings& settings_;
  const Stats& stats_;
  const unsigned spare_processors_ = os::usable_processors() - 1;
  Instant looked_at_{};
  Traffic seen_;
  bool worthwhile_ = false;
};

}  // namespace quorate::node
