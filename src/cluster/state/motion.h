// A record, as its differences from an earlier one of its shard, its *base*. Most take under twenty bytes, so
// a datagram carries the changes of a whole rack.
#pragma once

#include "cluster/state/record.h"

namespace quorate::cluster {

struct Motion {
  Epoch base;
  std::uint64_t steps = 0;          // From the base's ballot number to its own.
  std::vector<std::uint8_t> order;  // Its in-sync set, as places in the base's followed by `admitted`.
  std::uint16_t check = 0;          // Of the result, against a base that is not the proposer's.
  Version since;                    // Of its primary, which a take-over renews.
  std::vector<Member> admitted;
  std::optional<std::vector<Sidelined>> sidelined;  // If that changes.
  std::optional<Record> whole;                      // In place of all the rest, if anything else changes.
  std::vector<std::uint32_t> leaders;               // Those that follow the base's.

  ShardId shard() const { return shard_of(whole ? whole->epoch : base); }
  Epoch epoch() const { return whole ? whole->epoch : make_epoch(ballot_number_of(base) + steps, shard()); }

  QUORATE_FIELDS(base, steps, order, check, since, admitted, sidelined, whole, leaders)
  bool valid() const { return whole || (steps > 0 && steps < (1ULL << 50)); }
};

inline void encode(ByteWriter& out, const Motion& motion) {
  constexpr std::size_t kThirdLevelFields = 8;
  encode_trimmed(out, motion, kThirdLevelFields);
}

Motion motion_between(const Record* base, const Record& record);
// It depends on these two alone (S20). None if `held` is not the motion's base.
std::optional<Record> result_of(const Motion& motion, const Record* held);

}  // namespace quorate::cluster
