// Replication's settings.
#pragma once

#include <cstddef>

#include "replication/control.h"
#include "replication/timing.h"

namespace quorate::replication {

struct Options {
  AckAfter ack_after = AckAfter::kDisk;  // What the node asks for at first. The shard's record decides.
  bool log_first = true;  // A shard that this copy is left to lead alone takes writes through a logger (L1).
  // Busy clients that wait for their replies share fewer, fuller rounds. Pipelines of small values then get
  // 13 to 47% more operations per CPU-second. It is off because they also get up to a fifth less throughput.
  // Turn it on where a machine's nodes are short of processor time. See journal/decisions/cost-of-a-round.md.
  bool gather_pipelines = false;
  Timing timing;
  Duration round_gap = 250us;     // While a round is in flight, commands gather this long for the next.
  unsigned round_crowd = 8;       // If this many have gathered, they do so even after that round has ended.
  unsigned rounds_in_flight = 8;  // Further commands share the next batch.
  double few_writes = 0.4;        // Under this share of requests, a paced round brings news of the last sync.
  std::size_t frame_bytes = 256 << 10;       // The most stream or snapshot in one frame; 512 KiB at most.
  std::size_t unconfirmed_bytes = 32 << 20;  // Past this, writes wait.
  std::size_t backlog_bytes = 256 << 20;     // The most stream kept for a copy that is away or catching up.
  std::size_t idle_backlog_bytes = 1 << 20;  // The stream kept when every copy is in sync.
  std::size_t compact_after_bytes = 128 << 20;  // A shorter log is never compacted.

  // The stream or snapshot handled in one step, so that commands between steps wait little.
  std::size_t step_bytes() const { return frame_bytes / 4 + 1; }
};

}  // namespace quorate::replication
