// Each shard stores only the scripts that it has been sent, but a client that takes the gateway for one
// server sends a script once and then uses EVALSHA on any key. This remembers such scripts, so that an
// EVALSHA can go as an EVAL until its shard has shown that it has the script.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "gateway/clients/script_text.h"
#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class ScriptCache {
 public:
  // What one user has done with a script.
  struct Use {
    // A user who may not send EVAL is left to get NOSCRIPT, and to load the script again.
    void stop_rewriting() {
      evaluated = false;
      missed.clear();
    }

    void note_stored(ShardIndex shard) {
      ran_on.insert(shard);
      missed.erase(shard);
    }

    std::shared_ptr<const std::string> body;  // Requests under way share it.
    std::string_view sha;
    Publishes publishes = Publishes::kNo;
    bool evaluated = false;                  // It has sent the body with EVAL.
    absl::flat_hash_set<ShardIndex> ran_on;  // As their last replies say.
    absl::flat_hash_set<ShardIndex> missed;  // They were down when it sent SCRIPT LOAD.
    std::uint64_t edition = 0;               // Of the cache, when the gateway came to answer for it.
  };

  // Each result lasts until the next call. It is null for a script that is too large, or unknown.
  Use* add(std::string_view user, std::string_view body);
  Use* find(std::string_view user, std::string_view sha);
  void clear();

  void note_evaluated(Use& use) {
    if (!std::exchange(use.evaluated, true)) use.edition = ++edition_;
  }
  void note_missed(Use& use, ShardIndex shard) {
    use.missed.insert(shard);
    use.edition = ++edition_;
  }
  // Calls visit(user, body) for what it has come to answer for since `edition`, and brings that up to date.
  void visit_since(std::uint64_t& edition,
                   absl::FunctionRef<void(const std::string&, const std::string&)> visit) const;

  // It may add scripts that another gateway has sent, and that have not been read yet.
  std::function<void()> catch_up = [] {};

 private:
  struct Script {
    std::shared_ptr<const std::string> body;
    std::string sha;
    absl::flat_hash_map<std::string, Use> by_user;
  };

  absl::node_hash_map<absl::string_view, Script> by_body_;
  absl::flat_hash_map<std::string, Script*> by_sha_;
  std::size_t bytes_ = 0;
  std::uint64_t edition_ = 0;
};

}  // namespace quorate::gateway
