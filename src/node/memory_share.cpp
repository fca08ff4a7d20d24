#include "node/memory_share.h"

#include "cluster/state/machine.h"
#include "keyspace/keyspace.h"
#include "node/memory_limits.h"

namespace quorate::node {
namespace {

// Neighbours in a control group come and go without any news.
constexpr Duration kMeasureEvery = 10s;
// A count opens a file for each node, so many nodes count seldom.
constexpr Duration kRecountAfter = 1s;
constexpr Duration kRecountAfterEach = 50ms;
constexpr Duration kStepAfter = 100ms;
// Data fits a lower limit if it fills no more of it than this. The alert of a full shard sounds above it.
constexpr std::uint64_t kFitsPercent = 80;
// A full shard's last write passes its limit a little.
constexpr std::uint64_t kFullPercent = 105;

}  // namespace

std::uint64_t MemoryShare::maxmemory_among(unsigned nodes) const {
  return automatic_size("maxmemory", memory_allowed(nodes));
}

bool MemoryShare::recount_running(Instant now) {
  if (!settings_.automatic.contains("maxmemory")) return std::exchange(running_, 0) != 0;
  if (now < recount_at_) return false;
  const unsigned before = running_;
  try {
    if (!recount_) recount_.emplace(settings_.ring_folder);
    const std::optional<unsigned> count = recount_->step();
    recount_at_ = now + kStepAfter;
    if (!count) return false;
    running_ = *count;
  } catch (const std::system_error&) {
    // It may be out of descriptors. The last count stands.
  }
  recount_.reset();
  recount_at_ = now + kRecountAfter + running_ * kRecountAfterEach;
  return running_ != before;
}

bool MemoryShare::follow(const cluster::Routing& routing, bool leading, Instant now) {
  const bool recounted = recount_running(now);
  if (!recounted && routing.nodes.size() == nodes_ && leading == leading_ && now < measure_at_) return false;
  nodes_ = routing.nodes.size();
  measure_at_ = now + kMeasureEvery;
  const unsigned sharers =
      std::max(running_, cluster::nodes_on_machine(routing.nodes, routing.nodes[routing.self]));
  const auto holds_over = [this, used = keyspace::Keyspace::used_bytes()](std::uint64_t percent,
                                                                          unsigned nodes) {
    return used > maxmemory_among(nodes) / 100 * percent;
  };
  if (counted_ > sharers || !holds_over(kFitsPercent, sharers)) counted_ = sharers;
  // Data that came from the disk or from a primary was let in under an earlier limit, which its size shows.
  if (!std::exchange(leading_, leading)) {
    while (counted_ > 1 && holds_over(kFullPercent, counted_)) --counted_;
  }
  settings_.memory_sharers = sharers;
  settings_.whole_memory = memory_allowed();
  settings_.kept_maxmemory = counted_ < sharers ? maxmemory_among(counted_) : 0;
  share_memory(settings_, memory_allowed(sharers));
  return true;
}

}  // namespace quorate::node
