// Hash containers of strings that are searched by view, with no copy.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <string_view>

#include "keyspace/hashing.h"

namespace quorate::commands {

struct StringHash {
  using is_transparent = void;
  std::size_t operator()(std::string_view text) const { return keyspace::hash_key(text); }
};

template <typename Value>
using StringMap = absl::flat_hash_map<std::string, Value, StringHash, std::equal_to<>>;
using StringSet = absl::flat_hash_set<std::string, StringHash, std::equal_to<>>;

}  // namespace quorate::commands
