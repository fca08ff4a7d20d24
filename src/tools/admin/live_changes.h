// Changes to a running cluster: settings and users for every node, and reading secrets again. Each prints
// what it did, and throws std::runtime_error if it could not.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/admin/every_node.h"

namespace quorate::tools {

void list_shared_settings(EveryNode& nodes);
// With no value, each node goes back to its own. A limit goes below its use only by `force`.
void share_setting(EveryNode& nodes, const std::string& name, const std::optional<std::string>& value,
                   bool force = false);

// Each change to a shared setting raises this. It is zero before the first.
std::int64_t version_of_setting(EveryNode& nodes, const std::string& name);
// As share_setting(), but returns false if someone else has changed the setting since `version`, or does so
// meanwhile. Even if it throws, it leaves `version` at the highest that it has sent.
bool share_setting_after(EveryNode& nodes, const std::string& name, const std::optional<std::string>& value,
                         std::int64_t& version);

struct UserChange {
  enum class Kind { kApplyRules, kDelete, kReset };
  std::string name;
  Kind kind = Kind::kApplyRules;
  std::vector<std::string> rules;  // On top of the user's present ones, as for ACL SETUSER.
};

void list_shared_users(EveryNode& nodes);
void share_user(EveryNode& nodes, const UserChange& change, const client::Access& access);

// What a run has seen of a shared user. The passwords tell apart two changes that took the same version.
struct UserMark {
  std::int64_t version = 0;
  std::set<std::string> password_rules;

  friend bool operator==(const UserMark&, const UserMark&) = default;
};
UserMark mark_of_user(EveryNode& nodes, const std::string& name);
// As share_user(), but returns nothing if someone else has changed the user since `seen`. However late its
// requests arrive, they undo no change that began after another had ended.
std::optional<UserMark> share_user_after(EveryNode& nodes, const UserChange& change,
                                         const client::Access& access, const UserMark& seen);

void reload_files(EveryNode& nodes);

}  // namespace quorate::tools
