// Reads one thread's waits for a processor.
#pragma once

#include "base/processor_waits.h"
#include "os/fd.h"

namespace quorate::os {

// It measures the thread that makes it, and any thread may read it. A reading takes about 2 us.
class WaitMeter {
 public:
  WaitMeter();
  ProcessorWaits read() const;  // Zero if the kernel keeps no such counts.

 private:
  Fd file_;
};

}  // namespace quorate::os
