// What can change while a node runs, and where each value comes from: the node's own files, and over those,
// what an operator has set for the whole cluster.
#pragma once

#include <functional>
#include <map>

#include "commands/access/users.h"
#include "commands/executor.h"
#include "node/health.h"
#include "node/live/login_guard.h"
#include "node/live/operator_check.h"
#include "node/live/shared_store.h"
#include "node/settings/settings.h"
#include "replication/shard_copy.h"

namespace quorate::node {

// For the data thread. Whatever throws std::runtime_error has changed nothing.
class LiveConfig {
 public:
  // Puts the shared values into `settings`, and loads the users. It calls `settings_changed` for later
  // changes.
  LiveConfig(Settings& settings, commands::Executor& executor, Health& health, const net::Loop& loop,
             const Folder& folder, Links& links, std::function<void()> settings_changed);

  // The value as nodes store it: a setting under its own name, or a user with hashes for passwords. Throws if
  // this node could not use it.
  SharedValue checked(SharedValue::Kind kind, std::string_view name,
                      std::optional<commands::Args> words) const;
  Settings settings_with(const SharedValue& setting) const;
  std::string rules_in_files(std::string_view user) const;  // Empty if they have no such user.

  LoginVerdict judge(LoginStake stake, Instant now);
  Instant logins_trusted_until() const;

  // Replaces all users by those of an ACL file's `text`.
  void load_users(std::string_view password, std::string text, commands::Session* asker = nullptr);
  // Throws std::runtime_error if load_users() would.
  void check_users(std::string_view password, std::string_view text) const;

  // It also keeps the copy's digest of the users true.
  Instant tick(const cluster::Routing& routing, replication::ShardCopy& replica, Instant now);

  SharedStore store;
  const OperatorCheck operators;

 private:
  void require_closed(const commands::Users& users) const;
  commands::Users users_in(std::string_view password, std::string_view acl_text) const;
  void update_followers(const cluster::Routing& routing, const replication::ShardCopy& replica, Instant now);
  void apply(const SharedValue& shared);
  void apply_setting(const SharedValue& shared, Settings& settings) const;
  void apply_user(const SharedValue& shared);

  Settings& settings_;
  const Settings initial_;
  const bool exposed_;  // It listens beyond loopback.
  commands::Executor& executor_;
  Health& health_;
  std::function<void()> settings_changed_;
  std::string acl_text_;                         // As last loaded.
  std::map<std::string, std::string> unusable_;  // Why, for each shared value that this node cannot use.
  std::vector<NodeId> differing_;                // The followers that had other users at the last look.
  Instant look_at_followers_{};
  bool health_stale_ = true;
};

}  // namespace quorate::node
