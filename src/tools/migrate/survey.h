// Looks at both sides before anything is copied.
#pragma once

#include "tools/migrate/functions.h"

namespace quorate::migrate {

// What a side's primaries hold, in all.
struct Survey {
  explicit Survey(const Side& side);

  std::vector<Shard> shards;
  std::uint64_t keys = 0;
  std::uint64_t used_memory = 0;
  std::optional<std::uint64_t> maxmemory = 0;  // Nothing if a shard has no limit.
  std::uint64_t scripts = 0;
  std::string other_database;  // One that holds keys, as "db3".
  Libraries libraries;
  std::string disputed_library;  // One of which two shards have different versions.
};

// Throws std::runtime_error for what would make the copy wrong, and returns warnings about the rest.
std::vector<std::string> check_before_copy(const Survey& from, const Survey& to);

}  // namespace quorate::migrate
