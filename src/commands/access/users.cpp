#include "commands/access/users.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <stdexcept>

#include "commands/arguments.h"
#include "commands/keys/digest.h"
#include "keyspace/pairing_steps.h"
#include "os/text_file.h"
#include "resp/refusals.h"

namespace quorate::commands {
namespace {

// The rules that each shorthand stands for.
constexpr std::pair<std::string_view, std::string_view> kShorthands[] = {
    {"allkeys", "~*"}, {"allchannels", "&*"}, {"allcommands", "+@all"}, {"nocommands", "-@all"}};

// Redis and Valkey save these with a user. Here every payload is checked, and there is one database.
constexpr std::string_view kIdleRules[] = {"sanitize-payload", "skip-sanitize-payload", "alldbs"};

// Each of these does for the whole cluster what the second does for one node, and needs the right to both.
constexpr std::pair<std::string_view, std::string_view> kAlsoNeeds[] = {{"acl|share", "acl|setuser"},
                                                                        {"acl|share", "acl|deluser"},
                                                                        {"acl|shared", "acl|list"},
                                                                        {"config|share", "config|set"},
                                                                        {"config|shared", "config|get"}};

// Each of these forms reads or changes data with no regard to keys, as an export or an import does. So it
// needs that right too, and rules that forbid only those two keep a user from the data.
struct DataForm {
  std::string_view command, verb, needed;
};
constexpr DataForm kDataForms[] = {{"quorate|peer", "feed", "quorate|export"},
                                   {"quorate|peer", "receipt", "quorate|import"},
                                   {"quorate|standby", "step", "quorate|import"},
                                   {"quorate|standby", "contact", "quorate|import"},
                                   {"quorate|hold", "release", "quorate|import"}};

constexpr std::size_t kShortestLikelyHash = 16;

std::string_view apply_password_rule(User& user, std::string_view rule) {
  const bool hashed = rule[0] == '#' || rule[0] == '!';
  const std::string hash = hashed ? std::string(rule.substr(1)) : sha256_hex(rule.substr(1));
  if (hash.size() != 64 || hash.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return "The password hash must be exactly 64 characters and contain only lowercase hexadecimal "
           "characters";
  }
  if (rule[0] == '<' || rule[0] == '!') {
    return user.password_hashes.erase(hash) != 0
               ? ""
               : "The password you are trying to remove from the user does not exist";
  }
  user.password_hashes.insert(hash);
  user.any_password = false;
  return {};
}

std::string_view apply_key_rule(User& user, std::string_view rule) {
  const std::size_t tilde = rule.find('~');
  if (tilde == std::string_view::npos) return "Syntax error";
  const std::string access = lower(rule.substr(0, tilde));
  if (access == "%w") return "Write-only key patterns are not supported";
  if (!access.empty() && access != "%r" && access != "%rw" && access != "%wr") return "Syntax error";
  const User::KeyPattern pattern{std::string(rule.substr(tilde + 1)), access != "%r"};
  const auto same = std::ranges::find(user.keys, pattern.glob, &User::KeyPattern::glob);
  if (same == user.keys.end()) {
    user.keys.push_back(pattern);
  } else {
    same->writable |= pattern.writable;
  }
  return {};
}

bool is_unrestricted(const User& user) {
  return std::ranges::count(user.commands, false) == 0 && std::ranges::count(user.channels, "*") != 0 &&
         std::ranges::any_of(user.keys, [](const auto& key) { return key.glob == "*" && key.writable; });
}

bool may_use_key(const User& user, std::string_view key, bool write) {
  return std::ranges::any_of(user.keys, [&](const User::KeyPattern& pattern) {
    return (pattern.writable || !write) && glob_match(pattern.glob, key);
  });
}

std::optional<Denial> check_channels(const User& user, const Command& command, Args args) {
  const bool publishes = command.has(kPublishes);
  if (!publishes && !command.has(kSubscribes)) return std::nullopt;
  // A pattern could match anything, so it must be granted word for word.
  const bool patterns = command.has(kTakesPatterns);
  for (const std::string_view name : publishes ? args.subspan(1, 1) : args.subspan(1)) {
    const auto grants = [&](const std::string& glob) {
      return patterns ? glob == "*" || glob == name : glob_match(glob, name);
    };
    if (std::ranges::none_of(user.channels, grants)) return Denial{"channel", name};
  }
  return std::nullopt;
}

}  // namespace

// Comparing hashes, not passwords, leaves the timing nothing useful to reveal.
bool User::accepts(std::string_view password) const {
  return enabled && (any_password || password_hashes.contains(sha256_hex(password)));
}

std::uint64_t User::tag_of(std::string_view password) const {
  return any_password ? 0 : std::hash<std::string>()(sha256_hex(password));
}

bool User::accepts_tag(std::uint64_t tag) const {
  return enabled && (any_password || std::ranges::count(password_hashes, tag, std::hash<std::string>()) > 0);
}

bool User::has_passwords_of(const User& other) const {
  return any_password == other.any_password && password_hashes == other.password_hashes;
}

bool User::has_rights_of(const User& other) const {
  return enabled == other.enabled && commands == other.commands &&
         std::ranges::is_permutation(keys, other.keys) &&
         std::ranges::is_permutation(channels, other.channels);
}

std::string User::describe_keys() const {
  std::vector<std::string> rules;
  for (const KeyPattern& key : keys) rules.push_back((key.writable ? "~" : "%R~") + key.glob);
  return fmt::format("{}", fmt::join(rules, " "));
}

std::string User::describe_channels() const {
  return channels.empty() ? "" : fmt::format("&{}", fmt::join(channels, " &"));
}

std::string User::describe() const {
  std::string line = fmt::format("user {} {}{}", name, enabled ? "on" : "off", any_password ? " nopass" : "");
  for (const std::string& hash : password_hashes) line += " #" + hash;
  if (!keys.empty()) line += " " + describe_keys();
  return fmt::format("{} {} {}", line, channels.empty() ? "resetchannels" : describe_channels(),
                     command_rules);
}

Users::Users(const Table& table) : table_(table) {
  constexpr std::string_view kEverything[] = {"on", "nopass", "~*", "&*", "+@all"};
  apply(kDefaultUser, kEverything);
}

void Users::load(std::string_view default_password, std::optional<std::string_view> acl_file) {
  Users fresh(table_);
  if (!default_password.empty()) fresh.set_default_password(default_password);
  if (acl_file) fresh.read(default_password, *acl_file);
  adopt(fresh);
}

void Users::set_default_password(std::string_view password) {
  apply_password_rule(*users_.find(kDefaultUser)->second, fmt::format(">{}", password));
}

void Users::adopt(const Users& other, std::optional<std::string_view> only) {
  for (const auto& [name, user] : decltype(users_)(users_)) {
    if (only.value_or(name) == name && !other.find(name)) erase(name);
  }
  for (const auto& [name, user] : other.users_) {
    if (only.value_or(name) == name) *users_.emplace(name, user).first->second = *user;
  }
}

void Users::define(std::string_view name, Args rules) {
  if (rules.empty() && name == kDefaultUser) throw std::runtime_error("The 'default' user cannot be removed");
  erase(name);
  if (rules.empty()) return;
  if (const std::optional<std::string> error = apply(name, rules)) throw std::runtime_error(*error);
}

void Users::define(std::string_view name, std::string_view rules) {
  std::vector<std::string_view> words;
  for (const auto word : std::views::split(rules, ' ')) words.emplace_back(word.begin(), word.end());
  define(name, words);
}

void Users::read(std::string_view default_password, std::string_view acl_file) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (acl_file.starts_with(kByteOrderMark)) acl_file.remove_prefix(kByteOrderMark.size());
  constexpr std::string_view kReset[] = {"reset"};
  // Otherwise anyone could bypass the file's users by not logging in.
  if (default_password.empty()) apply(kDefaultUser, kReset);

  std::set<std::string> seen;
  int number = 0;
  for (std::string storage; !acl_file.empty();) {
    const std::string_view line = os::take_line(acl_file);
    ++number;
    const auto fail = [&](std::string_view why) {
      throw std::runtime_error(fmt::format("ACL file, line {}: {}", number, why));
    };
    const std::size_t start = line.find_first_not_of(" \t\r");
    if (start == std::string::npos || line[start] == '#') continue;
    std::vector<std::string_view> words;
    if (!resp::split_words(line, storage, words)) fail("a quote is not closed");
    if (words.size() < 2 || !is_word(words[0], "user")) fail("expected 'user NAME RULE...'");
    // A rule that starts with # is the hash of a password.
    const auto is_comment = [](std::string_view word) {
      return word.starts_with('#') && (word.size() < kShortestLikelyHash ||
                                       word.find_first_not_of("0123456789abcdefABCDEF", 1) != word.npos);
    };
    if (std::ranges::any_of(Args(words).subspan(2), is_comment))
      fail("a comment must have a line of its own");
    if (!seen.emplace(words[1]).second) fail("this user is defined twice");
    if (words[1] == kDefaultUser && !default_password.empty()) {
      // The line defines the user, who starts with the node's password and nothing else.
      apply(kDefaultUser, kReset);
      set_default_password(default_password);
    }
    if (const auto error = apply(words[1], Args(words).subspan(2))) fail(*error);
  }
  if (seen.empty() && default_password.empty())
    throw std::runtime_error("ACL file: it defines no user and there is no password, so nobody could log in");
}

std::optional<std::string> Users::apply(std::string_view name, Args rules) {
  if (name.empty() || name.find_first_of(std::string_view(" \t\r\n\0", 5)) != std::string_view::npos) {
    return "Usernames can't contain spaces or null characters";
  }
  const auto known = find(name);
  User user =
      known ? *known : User{.name = std::string(name), .commands = std::vector<bool>(table_.all().size())};
  for (const std::string_view& rule : rules) {
    const std::string_view why = apply_rule(user, rule);
    if (why.empty()) continue;
    // Any other word may be a password, or a piece of one.
    const bool safe_to_show = rule.starts_with('+') || rule.starts_with('-') || rule.starts_with('%');
    return safe_to_show ? fmt::format("Error in ACL SETUSER modifier '{}': {}", rule.substr(0, 128), why)
                        : fmt::format("Error in ACL SETUSER modifier {}: {}", &rule - rules.data() + 1, why);
  }
  user.unrestricted = is_unrestricted(user);
  user.powerless = std::ranges::count(user.commands, true) == 0;
  const Command* const right = table_.find_full_name(kNamesClients);
  user.names_clients = user.enabled && right != nullptr && user.commands[right->id];
  *users_.emplace(name, std::make_shared<User>()).first->second = std::move(user);
  return std::nullopt;
}

std::string_view Users::apply_rule(User& user, std::string_view rule) const {
  for (const auto& [shorthand, meaning] : kShorthands) {
    if (is_word(rule, shorthand)) rule = meaning;
  }
  if (rule.empty()) return "Syntax error";
  if (std::string_view("><#!").find(rule[0]) != std::string_view::npos)
    return apply_password_rule(user, rule);
  if (rule[0] == '~' || rule[0] == '%') return apply_key_rule(user, rule);
  if (rule[0] == '+' || rule[0] == '-') return apply_command_rule(user, rule);
  if (rule[0] == '(') return "Selectors are not supported";

  if (rule[0] == '&') {
    if (std::ranges::count(user.channels, rule.substr(1)) == 0) user.channels.emplace_back(rule.substr(1));
  } else if (is_word(rule, "on") || is_word(rule, "off")) {
    user.enabled = is_word(rule, "on");
  } else if (is_word(rule, "nopass") || is_word(rule, "resetpass")) {
    user.any_password = is_word(rule, "nopass");
    user.password_hashes.clear();
  } else if (is_word(rule, "resetkeys")) {
    user.keys.clear();
  } else if (is_word(rule, "resetchannels")) {
    user.channels.clear();
  } else if (is_word(rule, "reset")) {
    user = User{.name = user.name, .commands = std::vector<bool>(user.commands.size())};
  } else if (std::ranges::none_of(kIdleRules, [&](std::string_view idle) { return is_word(rule, idle); })) {
    return "Syntax error";
  }
  return {};
}

std::string_view Users::apply_command_rule(User& user, std::string_view rule) const {
  const std::string_view name = rule.substr(1);
  const bool all = is_word(name, "@all");
  const Category* category = name.starts_with('@') ? find_category(name.substr(1)) : nullptr;
  const Command* named = table_.find_full_name(name);
  if (!all && category == nullptr && named == nullptr) return "Unknown command or category name in ACL";
  for (const Command& command : table_.all()) {
    if (category != nullptr && command.name == kNamesClients) {
      if (rule[0] == '-') user.commands[command.id] = false;
    } else if (all || (category != nullptr ? category->contains(command)
                                           : &command == named || container_name(command) == named->name)) {
      user.commands[command.id] = rule[0] == '+';
    }
  }
  user.command_rules = all ? lower(rule) : fmt::format("{} {}", user.command_rules, lower(rule));
  return {};
}

bool Users::erase(std::string_view name) {
  const auto found = users_.find(name);
  if (found == users_.end()) return false;
  apply(name, std::array<std::string_view, 1>{"reset"});
  found->second->erased = true;
  users_.erase(found);
  return true;
}

std::shared_ptr<const User> Users::find(std::string_view name) const {
  const auto found = users_.find(name);
  return found == users_.end() ? nullptr : found->second;
}

bool Users::may_read(const User& user, std::optional<std::string_view> key) const {
  const Category& reading = *find_category("read");
  const auto reads = [&](const Command& command) {
    return user.commands[command.id] && reading.contains(command) && command.keys.first != 0;
  };
  return std::ranges::any_of(table_.all(), reads) &&
         (key ? may_use_key(user, *key, false)
              : std::ranges::count(user.keys, "*", &User::KeyPattern::glob) != 0);
}

bool Users::may_see_arguments(const User& viewer, std::string_view sender, const Command& command) const {
  if (viewer.unrestricted || viewer.name == sender) return true;
  if (command.has(kAdmin) && !viewer.commands[command.id]) return false;
  // Any argument of a script may be a message, or the value of a key that it does not declare.
  const bool messages = command.group == Group::kPubSub || command.has(kRunsOthers);
  return may_read(viewer, std::nullopt) && (!messages || std::ranges::count(viewer.channels, "*") != 0);
}

std::optional<Denial> Users::check(const User& user, const Command& command, Args args) const {
  if (command.has(kNoAuth)) return std::nullopt;
  if (!user.commands[command.id]) return Denial{"command", command.name};
  if (command.has(kAdmin)) {
    for (const auto& [name, needed] : kAlsoNeeds) {
      if (name == command.name && !user.commands[table_.find_full_name(needed)->id])
        return Denial{"command", needed};
    }
    // With no argument, a verb only asks. The other cluster's nodes send receipts, and must not import.
    for (const auto& [name, verb, needed] : kDataForms) {
      if (name == command.name && args.size() > 3 && is_word(args[2], verb) &&
          user.name != standby::kPeerUser && !user.commands[table_.find_full_name(needed)->id])
        return Denial{"command", needed};
    }
  }
  if (command.group == Group::kPubSub) return check_channels(user, command, args);
  if (const std::size_t at = command.keys.inner_at; at != 0 && at < args.size()) {
    // The inner command's "keys" may be channels.
    const Command* const inner = table_.find(args.subspan(at));
    if (inner != nullptr && inner->has(kChannels) && inner->accepts(args.size() - at))
      return may_use_key(user, args[1], true) ? check(user, *inner, args.subspan(at))
                                              : Denial{"key", args[1]};
  }
  std::optional<Denial> denial;
  table_.for_each_key(command, args, [&](std::string_view key) {
    if (!denial && !may_use_key(user, key, command.has(kWrite))) denial = {"key", key};
  });
  return denial;
}

std::optional<std::string> Users::denial(const User& user, const Command& command, Args args) const {
  const std::optional<Denial> denial = check(user, command, args);
  return denial ? std::optional(denial->error(user)) : std::nullopt;
}

std::string Denial::error(const User& user) const {
  if (reason != "command") return fmt::format("NOPERM No permissions to access a {}", reason);
  return resp::Refusal(resp::Reason::kCommandDenied, {user.name, object}).text;
}

}  // namespace quorate::commands
