#include "node/io_tuner.h"

#include <utility>

namespace quorate::node {
namespace {

constexpr Duration kLookAtTrafficEvery = 100ms;
// Outside these three, the sockets are not what keeps the data thread busy, and threads would only add to the
// cost. See journal/decisions/io-threads.md.
constexpr Duration kLongestTimeForARead = 50us;
constexpr std::uint64_t kLongestPipeline = 4;
constexpr std::uint64_t kMostBytesPerCommand = 16 << 10;

}  // namespace

Instant IoTuner::tick(Instant now) {
  if (const std::optional<unsigned> fixed = settings_.io_threads()) return threads_.set_count(*fixed), kNever;
  if (now >= looked_at_ + kLookAtTrafficEvery) {
    const Traffic before = std::exchange(
        seen_, {stats_.commands, stats_.client_reads, stats_.client_bytes_in + stats_.client_bytes_out});
    const std::uint64_t commands = seen_.commands - before.commands;
    const std::uint64_t reads = seen_.reads - before.reads;
    worthwhile_ = std::cmp_greater(reads, (now - std::exchange(looked_at_, now)) / kLongestTimeForARead) &&
                  commands <= kLongestPipeline * reads &&
                  seen_.bytes - before.bytes <= kMostBytesPerCommand * commands;
  }
  if (!worthwhile_) return threads_.set_count(0), kNever;
  return scaler_.tick(now, spare_processors_);
}

}  // namespace quorate::node
