// Each shard stores only the scripts that it has been sent, but a client that takes the gateway for one
// server sends a script once and then uses EVALSHA on any key. This keeps such scripts, for the shards that
// ask for them. Whether a flush has ended a script is for each shard to judge, by the script's mark (K2).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "gateway/core/script_text.h"
#include "keyspace/flush_mark.h"

namespace quorate::gateway {

struct Script {
  std::string sha;
  std::string body;
  std::string user;  // Who first sent it. Only a gateway of 0.3.1 needs that, at a take-over.
  Publishes publishes = Publishes::kNo;
  std::optional<keyspace::FlushMark> mark;  // None until a shard has stamped a request that had the body.
  absl::flat_hash_map<std::uint64_t, unsigned> senders;  // How many such requests each client has under way.
  // The link that has last carried the body to a shard that asked for it, and when.
  std::uint64_t brought_on = 0;
  Instant brought_at;
  std::uint64_t used_at = 0;
  std::uint64_t edition = 0;  // Of the cache, when its mark last passed a flush.
};

// Lives as long as a client's request that has the script's body.
class GivenScript {
 public:
  GivenScript(std::shared_ptr<Script> script, std::uint64_t client)
      : script_(std::move(script)), client_(client) {
    ++script_->senders[client_];
  }
  GivenScript(GivenScript&&) = default;
  ~GivenScript() {
    if (script_ && --script_->senders[client_] == 0) script_->senders.erase(client_);
  }

  Script& script() const { return *script_; }

 private:
  std::shared_ptr<Script> script_;
  std::uint64_t client_;
};

class ScriptCache {
 public:
  // Each is null for a script that is too large, or unknown.
  std::shared_ptr<Script> add(std::string_view user, std::string_view body);
  std::shared_ptr<Script> find(std::string_view sha);

  // A client has sent the script to a shard that gave this stamp. An empty stamp gives no mark, since a flush
  // below level 5 has left no trace by which a shard could refuse the script.
  void note_given(Script& script, const keyspace::ScriptStamp& stamp);
  // Visits the scripts whose marks have passed a flush since `edition`, and brings that up to date.
  void visit_since(std::uint64_t& edition, absl::FunctionRef<void(const Script&)> visit) const;

  // It may add scripts that another gateway has sent, and that have not been read yet.
  std::function<void()> catch_up = [] {};

 private:
  void make_room();

  // The keys are views of the scripts.
  absl::flat_hash_map<absl::string_view, std::shared_ptr<Script>> by_sha_;
  absl::flat_hash_map<absl::string_view, std::shared_ptr<Script>> by_body_;
  std::size_t bytes_ = 0;
  std::uint64_t time_ = 0;
  std::uint64_t edition_ = 0;
};

}  // namespace quorate::gateway
