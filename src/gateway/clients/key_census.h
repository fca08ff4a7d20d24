// The cluster's count of keys, for INFO: the sum of what each shard has last said.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class KeyCensus {
 public:
  // The shards to ask now. Unless `afresh`, that leaves out those asked in the last second, since some
  // clients send INFO on every new connection.
  std::vector<ShardIndex> begin(const ShardMap& map, bool afresh, Instant now);
  // Takes the shard's encoded reply to INFO KEYSPACE for those slots. After an error, its earlier count
  // stands.
  void note(ShardIndex shard, const SlotSet& slots, std::string_view reply);
  // The lines of the section. They name silent shards unless the counts cover each slot once.
  std::string lines(const ShardMap& map) const;

 private:
  struct Count {
    SlotSet slots;
    std::uint64_t keys = 0;
    std::uint64_t expiring = 0;
    bool silent = true;
    bool tried = false;  // A question has ended, so a later INFO can do without one of its own.
    Instant asked_at{};
  };

  std::map<ShardIndex, Count> counts_;
};

}  // namespace quorate::gateway
