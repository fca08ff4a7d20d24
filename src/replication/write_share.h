// What share of a primary's recent clients waited for a write. Where most wait for reads, it times its rounds
// to suit them. None of this bears on safety.
#pragma once

#include "base/time.h"

namespace quorate::replication {

class WriteShare {
 public:
  void note(bool write) { share_ += ((write ? 1 : 0) - share_) / kClientsRemembered; }

  bool under(double few) const { return share_ < few; }
  // Reads wait for no disk, so they can gather for longer and still be answered as soon as writes would be.
  // With many writes, this is less than `pace`.
  Duration scaled(Duration pace) const {
    return std::chrono::duration_cast<Duration>(pace * kLongestStretch * (1 - share_));
  }

 private:
  static constexpr double kClientsRemembered = 256;
  static constexpr double kLongestStretch = 1.4;

  double share_ = 0.5;
};

}  // namespace quorate::replication
