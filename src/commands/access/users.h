// Users, their passwords and what each may do, set by Redis's ACL rules.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "commands/access/categories.h"
#include "commands/table.h"

namespace quorate::commands {

inline constexpr std::string_view kDefaultUser = "default";
// The right of a gateway's own user. No category grants it, so that no rule for operators does by accident.
// A rule that forbids any category takes it away.
inline constexpr std::string_view kNamesClients = "gateway|for";
inline constexpr std::string_view kNameComesFirst = "The user's name must come before a password";

struct User {
  struct KeyPattern {
    std::string glob;
    bool writable;

    bool operator==(const KeyPattern&) const = default;
  };

  bool accepts(std::string_view password) const;
  // A short name for a password that it accepts, and whether it still accepts the one of that name.
  std::uint64_t tag_of(std::string_view password) const;
  bool accepts_tag(std::uint64_t tag) const;
  bool has_passwords_of(const User& other) const;
  bool has_rights_of(const User& other) const;  // No more and no fewer, however the rules were ordered.
  std::string describe_keys() const;
  std::string describe_channels() const;
  std::string describe() const;  // As a line of an ACL file. It shows passwords' hashes only.

  std::string name;
  bool enabled = false;
  bool any_password = false;
  std::set<std::string> password_hashes;
  std::vector<bool> commands;  // By Command::id.
  std::string command_rules = "-@all";
  std::vector<KeyPattern> keys;
  std::vector<std::string> channels;
  bool unrestricted = false;   // Follows from the rest, and spares the checks.
  bool powerless = true;       // Likewise: it may run no command.
  bool names_clients = false;  // Likewise: a node takes its word for who has sent a request.
  bool erased = false;
};

// What a request may not use.
struct Denial {
  std::string_view reason;  // "command", "key" or "channel"; in the log also "auth".
  std::string_view object;

  std::string error(const User& user) const;
};

class Users {
 public:
  // At first there is only the default user, who needs no password and may do everything.
  explicit Users(const Table& table);

  // See Executor::load_users, but here an empty text is still a file. Sessions see the changes, as after
  // apply() and erase().
  void load(std::string_view default_password, std::optional<std::string_view> acl_file);
  Users fresh() const { return Users(table_); }
  // Takes the other's users in place of its own, or only the one of that name. Sessions see the changes.
  void adopt(const Users& other, std::optional<std::string_view> only = {});
  // Replaces a user by one who has only these rules, or erases it if there are none. Throws
  // std::runtime_error.
  void define(std::string_view name, Args rules);
  void define(std::string_view name, std::string_view rules);  // With spaces between them.
  // Creates or changes a user, whose sessions see the change. On an error, which it returns, nothing changes.
  std::optional<std::string> apply(std::string_view name, Args rules);
  // Sessions that still hold the user may do nothing more.
  bool erase(std::string_view name);

  std::shared_ptr<const User> find(std::string_view name) const;
  // Names are logged and listed, so a password must not become one.
  bool is_misplaced_password(std::string_view name) const {
    return (name.starts_with('>') || name.starts_with('<')) && !find(name);
  }
  const auto& all() const { return users_; }

  std::optional<Denial> check(const User& user, const Command& command, Args args) const;
  // The same, as a NOPERM error.
  std::optional<std::string> denial(const User& user, const Command& command, Args args) const;
  // Whether the user may read the key's value. With no key: every key's.
  bool may_read(const User& user, std::optional<std::string_view> key) const;
  // Whether a log may show `viewer` the arguments of a request that the user `sender` made.
  bool may_see_arguments(const User& viewer, std::string_view sender, const Command& command) const;

 private:
  void read(std::string_view default_password, std::string_view acl_file);
  void set_default_password(std::string_view password);
  // Each returns why the rule is wrong, or nothing.
  std::string_view apply_rule(User& user, std::string_view rule) const;
  std::string_view apply_command_rule(User& user, std::string_view rule) const;

  const Table& table_;
  std::map<std::string, std::shared_ptr<User>, std::less<>> users_;
};

}  // namespace quorate::commands
