// Looks at both sides before anything is copied, and again at the end.
#pragma once

#include "tools/migrate/functions.h"

namespace quorate::migrate {

// What a side's primaries hold, in all.
struct Survey {
  explicit Survey(const Side& side) : Survey(side, side.shards()) {}
  Survey(const Side& side, std::vector<Shard> some);

  std::vector<Shard> shards;
  std::uint64_t keys = 0;
  std::uint64_t used_memory = 0;
  std::optional<std::uint64_t> maxmemory = 0;  // Nothing if a shard has no limit.
  std::uint64_t scripts = 0;
  std::string other_database;   // One that holds keys, as "db3".
  std::string eviction_policy;  // That of a shard which may evict keys, if any may.
  Libraries libraries;
  std::string disputed_library;  // One of which two shards have different versions.
};

// Throws std::runtime_error for what would make the copy wrong, and returns warnings about the rest.
std::vector<std::string> check_before_copy(const Survey& from, const Survey& to);
// The part of that which must still hold at the end.
void check_nothing_is_dropped(const Survey& from, const Survey& to);

}  // namespace quorate::migrate
