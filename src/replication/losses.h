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
    return lost_ > 0 && counted_.sent < lost_at_[lost_ % lost_at_.size()] + packets;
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
  std::uint64_t lost_ = 0;                   // Unlike that count, this one falls again.
  std::array<std::uint64_t, 16> lost_at_{};  // The packets that had been sent at each of the latest losses.
  std::array<PacketCounts, kSlices> slices_;
  std::size_t count_ = 0;
};

}  // namespace quorate::replication
