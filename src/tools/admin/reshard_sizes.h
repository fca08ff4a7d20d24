// What a reshard would do to each shard's memory and disks.
#pragma once

#include <map>
#include <vector>

#include "tools/admin/session.h"
#include "tools/admin/sizes.h"
#include "tools/admin/weights.h"

namespace quorate::tools {

class ReshardSizes {
 public:
  struct Outcome {
    std::uint64_t now = 0;
    std::uint64_t gained = 0;
    std::uint64_t lost = 0;
    std::uint64_t maxmemory = 0;
    std::uint64_t disk = UINT64_MAX;  // The least of its copies'.

    // Moves run in no fixed order, so a shard may gain all before it loses any.
    bool fits_memory() const { return gained == 0 || tools::fits(now + gained, maxmemory); }
    bool fits_disk() const { return gained == 0 || now + gained <= disk / 100 * kPlannedPercentOfDisk; }
    bool fits() const { return fits_memory() && fits_disk(); }
  };

  // Asks every copy and every spare.
  explicit ReshardSizes(const Session& session);

  Weights weights() const;
  std::uint64_t bytes_of(const Json& move) const;
  // By shard. Throws std::runtime_error if data would go to a disk that could not be measured.
  std::map<unsigned, Outcome> outcomes(const Json& plan) const;

 private:
  const Sizes& sizes_of(const Json& shard) const;  // Throws client::RefusedError if it has no primary.

  std::map<unsigned, Sizes> shards_;
  std::uint64_t spare_maxmemory_ = 0;       // The least, since any spare may come to lead a new shard.
  std::vector<std::uint64_t> spare_disks_;  // The largest first.
  std::string unmeasured_spare_;            // As Sizes::unmeasured.
  std::size_t copies_;
};

}  // namespace quorate::tools
