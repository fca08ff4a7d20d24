// Each shard stores only the scripts that it has been sent, but a client that takes the gateway for one
// server sends a script once with EVAL and then uses EVALSHA on any key. This remembers such scripts, so that
// a shard's first EVALSHA can go as an EVAL.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <string>
#include <vector>

#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class ScriptCache {
 public:
  void note_eval(std::string_view user, std::string_view body, ShardIndex shard);
  // The script, if this user has sent it to another shard and not to this one. The caller must send it,
  // and says whether that is sure to store it there.
  const std::string* missing_on(std::string_view user, std::string_view sha, ShardIndex shard, bool stores);
  void clear() { *this = {}; }

 private:
  struct Sent {
    std::vector<bool> to;  // By shard.

    bool has(ShardIndex shard) const { return shard < to.size() && to[shard]; }
    void mark(ShardIndex shard);
  };
  using Script = absl::flat_hash_map<std::string, Sent>;  // By user.
  using ByBody = absl::node_hash_map<std::string, Script>;

  ByBody by_body_;
  absl::flat_hash_map<std::string, ByBody::value_type*> by_sha_;
  std::size_t bytes_ = 0;
};

}  // namespace quorate::gateway
