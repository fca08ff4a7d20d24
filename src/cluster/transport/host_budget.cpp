#include "cluster/transport/host_budget.h"

#include <algorithm>

namespace quorate::cluster {

void HostBudget::spend(std::size_t datagrams) {
  if (std::exchange(nodes_counted_, map_.nodes().size()) != map_.nodes().size()) {
    const std::size_t sharers = std::ranges::count(map_.nodes(), map_.self().host, &NodeEntry::host);
    each_ = Duration(1s) * std::clamp<std::size_t>(sharers, 1, kMostSharers) / kDatagramsPerSecond;
  }
  if (stretch_ >= kCrowdedStretch) datagrams *= stretch_ * stretch_;
  const Instant now = timers_.now();
  spent_until_ =
      std::min<Instant>(std::max(spent_until_, now - kSavedUp) + each_ * datagrams, now + kLongestDebt);
}

}  // namespace quorate::cluster
