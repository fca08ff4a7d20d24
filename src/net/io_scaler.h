// Gives a loop I/O threads while it is saturated and processors are idle, and takes them away when it could
// do without them. Threads raise the cost of each request, so a loop that keeps up has none.
// journal/decisions/io-threads.md has the measurements.
#pragma once

#include "net/io_threads.h"
#include "os/processors.h"

namespace quorate::net {

// How many processors each has lately needed.
struct ProcessorUse {
  double loop = 0;
  double io_threads = 0;
  double idle = 0;  // What else they could have had.
};

unsigned io_threads_wanted(unsigned count, ProcessorUse use);

// For the loop's thread.
class IoScaler {
 public:
  explicit IoScaler(IoThreads& threads) : threads_(threads) {}

  // Call it every turn. It returns when it is next due.
  Instant tick(Instant now, unsigned most);

 private:
  IoThreads& threads_;
  Instant measured_at_{};
  os::ThreadTimes loop_;
  os::ThreadTimes io_;
  Duration idle_{};
  Instant needed_at_{};  // When it last wanted all that it has.
};

}  // namespace quorate::net
