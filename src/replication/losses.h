// The packets that one link has lately lost. Unlike delay, loss does not rise when a machine is merely busy,
// so it shows a bad link on a network that is too noisy for anything else to.
#pragma once

#include <array>
#include <cstdint>

namespace quorate::replication {

// Of one link, since it opened. `lost` may fall again, when a packet turns out to have been only late.
struct PacketCounts {
  std::uint64_t sent = 0;
  std::uint64_t lost = 0;
};

class Losses {
 public:
  // Takes the counts at the end of each slice of time. A new link's start again from zero.
  void end_slice(PacketCounts counts);
  void forgive() { count_ = 0; }

  bool lost_among_last(std::uint64_t packets) const {
    return counted_.sent < last_loss_at_ + packets && counted_.lost > 0;
  }
  // The shortest recent spell in which so many slices had losses, and they came to 3% of the packets. It has
  // no losses if there is none. Slices are counted so that one burst proves nothing.
  PacketCounts bad_spell(unsigned lossy_slices) const;
  // Whether this link has long lost a far smaller share than that.
  bool far_better_than(PacketCounts spell) const;

 private:
  static constexpr std::size_t kSlices = 128;

  const PacketCounts& slice(std::size_t age) const { return slices_[(count_ - 1 - age) % kSlices]; }

  PacketCounts counted_;
  std::uint64_t last_loss_at_ = 0;  // In packets sent.
  std::array<PacketCounts, kSlices> slices_;
  std::size_t count_ = 0;
};

}  // namespace quorate::replication
