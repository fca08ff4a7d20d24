#include "replication/losses.h"

#include <algorithm>

namespace quorate::replication {
namespace {

constexpr std::uint64_t kBadPercent = 3;
constexpr std::uint64_t kOdds = 8;

}  // namespace

void Losses::end_slice(PacketCounts counts) {
  if (counts.sent < counted_.sent) {
    counted_ = {};
    lost_ = 0;
  }
  for (lost_ = std::min(lost_, counts.lost); lost_ < counts.lost;)
    lost_at_[++lost_ % lost_at_.size()] = counts.sent;
  if (counts.sent == counted_.sent) return;
  // Packets that were counted in error are set against the next ones that are lost.
  counts.lost = std::max(counts.lost, counted_.lost);
  slices_[count_++ % kSlices] = {counts.sent - counted_.sent, counts.lost - counted_.lost};
  counted_ = counts;
}

PacketCounts Losses::bad_spell(unsigned lossy_slices) const {
  PacketCounts spell;
  unsigned lossy = 0;
  for (std::size_t age = 0; age < std::min(count_, kSlices); ++age) {
    spell.sent += slice(age).sent;
    spell.lost += slice(age).lost;
    lossy += slice(age).lost > 0;
    if (lossy >= lossy_slices && spell.lost * 100 >= spell.sent * kBadPercent) return spell;
  }
  return {};
}

// Packets from before the spell would hide a loss that both links have had since.
bool Losses::far_better_than(PacketCounts spell) const {
  const auto far_better = [&](PacketCounts own) {
    return kOdds * own.lost * spell.sent <= spell.lost * own.sent;
  };
  PacketCounts own, lately;
  for (std::size_t age = 0; age < std::min(count_, kSlices); ++age) {
    own.sent += slice(age).sent;
    own.lost += slice(age).lost;
    if (lately.sent < spell.sent) lately = own;
  }
  return spell.lost > 0 && 2 * own.sent >= spell.sent && far_better(own) && far_better(lately);
}

}  // namespace quorate::replication
