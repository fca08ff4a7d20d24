// Each shard stores only the scripts that it has been sent, but a client that takes the gateway for one
// server sends a script once and then uses EVALSHA on any key. This remembers such scripts, so that an
// EVALSHA can go as an EVAL until its shard has shown that it has the script.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "base/time.h"
#include "gateway/clients/script_text.h"
#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class ScriptCache {
  struct Script;

 public:
  // What one user has done with a script.
  struct Use {
    // The shard has said that all its slots have the script, to a question from that time of the cache's.
    void note_stored(ShardIndex shard, std::int64_t epoch, std::uint64_t asked_at) {
      if (asked_at >= sent_at) stored_at[shard] = epoch;
    }
    // Only the primary that has said so spares the script from eviction, so its word ends with its epoch.
    bool is_stored_at(ShardIndex shard, const ShardMap& map) const {
      const auto found = stored_at.find(shard);
      return found != stored_at.end() && found->second == map[shard].epoch;
    }
    // It is null once it has had to make room for others.
    const std::string* body() const { return script->body.get(); }

    Script* script;
    std::string_view sha;
    Publishes publishes = Publishes::kNo;
    bool is_brought = false;    // The gateway answers for taking it to the shards that lack it.
    std::uint64_t edition = 0;  // Of the cache, when that began.
    std::uint64_t sent_at = 0;  // The cache's time when the user last sent the body.
    absl::flat_hash_map<ShardIndex, std::int64_t> stored_at;  // In which epoch each has said so since.
    ShardIndex witness = kNoShard;                            // The likeliest to have it.
    Instant sought_since = kNever;                            // While only silent shards may have it.
  };

  // Each result lasts until the next call. It is null for a script that is too large, or unknown.
  Use* add(std::string_view user, std::string_view body);
  Use* find(std::string_view user, std::string_view sha);
  // It rises with each use of a script.
  std::uint64_t time() const { return time_; }

  // The user has sent the body, but not to every shard. That may follow a flush of which this gateway knows
  // nothing, so what the shards have said before is void.
  void note_sent(Use& use) {
    use.sent_at = time_;
    use.stored_at.clear();
    if (!std::exchange(use.is_brought, true)) use.edition = ++edition_;
  }
  // Calls visit(user, body) for what it has come to answer for since `edition`, and brings that up to date.
  void visit_since(std::uint64_t& edition,
                   absl::FunctionRef<void(const std::string&, const std::string&)> visit) const;

  // A copy is an EVALSHA that goes as an EVAL. It would undo a flush, so the two are never under way
  // together. Each is under way for as long as its token lives.
  using Token = std::shared_ptr<const void>;
  Token begin_copy() const { return copies_; }
  Token begin_flush() { return ++flushes_begun_, flushes_; }
  bool is_copying() const { return copies_.use_count() > 1; }
  // Whether a flush has been under way at any moment since the mark was taken.
  bool has_flushed_since(std::uint64_t mark) const { return mark != flushes_begun_; }
  std::uint64_t mark() const { return flushes_.use_count() > 1 ? UINT64_MAX : flushes_begun_; }

  // It may add scripts that another gateway has sent, and that have not been read yet.
  std::function<void()> catch_up = [] {};

 private:
  struct Script {
    std::unique_ptr<const std::string> body;
    std::string_view sha;
    std::uint64_t used_at = 0;
    absl::flat_hash_map<std::string, Use> by_user;
  };

  void make_room();
  void drop_body(Script& script);

  absl::node_hash_map<std::string, Script> by_sha_;
  absl::flat_hash_map<absl::string_view, Script*> by_body_;
  std::size_t body_bytes_ = 0;
  std::size_t use_bytes_ = 0;
  std::uint64_t time_ = 0;
  std::uint64_t edition_ = 0;
  Token copies_ = std::make_shared<char>();
  Token flushes_ = std::make_shared<char>();
  std::uint64_t flushes_begun_ = 0;
};

}  // namespace quorate::gateway
