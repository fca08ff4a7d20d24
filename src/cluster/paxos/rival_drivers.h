// The renewals of one roll that drivers are known to have begun (R1). Disks that have moved may have finished
// such a renewal elsewhere, with a value that makes no shard wait. So receipts count only while each of those
// drivers answers for itself.
#pragma once

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/wire/messages.h"

namespace quorate::cluster {

class RivalDrivers {
 public:
  void note(RenewalBallot seal) {
    if (seal.ballot_number != 0) seals_.insert(seal);
  }

  bool are_among(const std::set<RunId>& runs) const {
    std::uint64_t last = 0;
    // A later seal takes the place of an earlier one, so a number that is missing may be anyone's.
    return std::ranges::all_of(seals_, [&](const RenewalBallot& seal) {
      return seal.ballot_number <= std::exchange(last, seal.ballot_number) + 1 && runs.contains(seal.driver);
    });
  }

 private:
  std::set<RenewalBallot> seals_;
};

}  // namespace quorate::cluster
