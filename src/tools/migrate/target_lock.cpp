#include "tools/migrate/target_lock.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "os/entropy.h"

namespace quorate::migrate {
namespace {

constexpr std::string_view kKeeperPrefix = "quorate-rights-of-";
constexpr std::string_view kScratchUser = "quorate-migrate-scratch";

using Rights = std::vector<std::string>;  // A user's rules about commands, and then its selectors.
using UserRights = std::map<std::string, Rights>;

std::string keeper_of(const std::string& user) { return std::string(kKeeperPrefix) + user; }
bool is_of_a_migration(const std::string& user) { return user.starts_with(kConnectionPrefix); }
bool is_keeper(const std::string& user) { return user.starts_with(kKeeperPrefix); }

UserRights users_at(client::Client& server) {
  UserRights users;
  for (const resp::Reply& line : server.demand({"ACL", "LIST"}).elements) {
    const std::vector<std::string> words = absl::StrSplit(line.text, ' ');
    Rights& rights = users[words.at(1)];
    bool in_selectors = false;
    for (const std::string& word : words | std::views::drop(2)) {
      in_selectors |= word.starts_with('(');
      if (in_selectors || word.starts_with('+') || word.starts_with('-')) rights.push_back(word);
    }
  }
  return users;
}

// All of them, so that the migration's user may do no more than the one that the operator gave it.
Rights rules_of_caller(client::Client& server) {
  const std::string start = fmt::format("user {} ", server.demand({"ACL", "WHOAMI"}).text);
  for (const resp::Reply& line : server.demand({"ACL", "LIST"}).elements) {
    if (line.text.starts_with(start)) return absl::StrSplit(line.text.substr(start.size()), ' ');
  }
  throw client::RefusedError(server.address().text() + " no longer has the command's user");
}

Command setting(const std::string& user, const Rights& rights) {
  Command request{"ACL", "SETUSER", user, "clearselectors"};
  request.insert(request.end(), rights.begin(), rights.end());
  return request;
}

// An operator may still empty the target for another try. The migration never flushes, so the audit sees
// that.
Rights without_writes(client::Client& server, const std::string& user) {
  Rights rights{"-@write"};
  for (const std::string flush : {"flushall", "flushdb"}) {
    if (server.demand({"ACL", "DRYRUN", user, flush}).text == "OK") rights.push_back('+' + flush);
  }
  return rights;
}

std::vector<std::string> unlocked_among(const UserRights& users) {
  std::vector<std::string> found;
  for (const std::string& user : users | std::views::keys) {
    if (is_of_a_migration(user) || is_keeper(user)) continue;
    if (!users.contains(keeper_of(user))) found.push_back(user);
  }
  return found;
}

// Rights that an operator has changed since the lock are newer than the kept ones, and may be narrower.
void give_back(client::Client& server, const std::string& user, const Rights& kept) {
  const std::string scratch(kScratchUser);
  server.demand(setting(scratch, kept));
  server.demand(setting(scratch, without_writes(server, scratch)));
  const UserRights users = users_at(server);
  server.demand({"ACL", "DELUSER", scratch});
  const auto now = users.find(user);
  // Redis 7.0 lists the same rights in a changing order.
  if (now == users.end() || std::ranges::is_permutation(now->second, kept)) return;
  if (std::ranges::is_permutation(now->second, users.at(scratch)))
    return void(server.demand(setting(user, kept)));
  fmt::print(
      "The user {} at {} keeps the rights that it was given during the migration. Before, it had: {}\n", user,
      server.address().text(), fmt::join(kept, " "));
}

// Sentinel saves a server's settings at a failover, and a lock that was saved would return at a restart.
void unlock(client::Client& server, const UserRights& users, bool may_have_been_loaded) {
  for (const std::string& user : users | std::views::keys | std::views::filter(is_of_a_migration))
    server.demand({"ACL", "DELUSER", user});
  for (const auto& [keeper, kept] : users) {
    if (!is_keeper(keeper)) continue;
    give_back(server, keeper.substr(kKeeperPrefix.size()), kept);
    server.demand({"ACL", "DELUSER", keeper});
  }
  const auto calls = info(server, "commandstats");
  // Each of these fails where the server has no such file.
  if (may_have_been_loaded || calls.contains("cmdstat_config|rewrite")) server.call({"CONFIG", "REWRITE"});
  if (may_have_been_loaded || calls.contains("cmdstat_acl|save")) server.call({"ACL", "SAVE"});
}

auto answering(Servers& servers) {
  return servers.all() | std::views::values |
         std::views::filter([](const Servers::Server& server) { return server.client.has_value(); });
}

bool allows_locks(Servers::Server& server) {
  return !server.client->call({"ACL", "LIST"}).is_error() &&
         !server.client->call({"ACL", "SETUSER", std::string(kScratchUser)}).is_error() &&
         !server.client->call({"ACL", "DELUSER", std::string(kScratchUser)}).is_error();
}

}  // namespace

TargetLock::TargetLock(std::string user)
    : user_(std::move(user)), password_(fmt::format("{:016x}{:016x}", os::entropy(), os::entropy())) {}

bool TargetLock::take(Servers& servers) {
  held_ = std::ranges::all_of(answering(servers), allows_locks);
  if (!held_) return false;
  for (Servers::Server& server : answering(servers)) extend_to(server);
  return true;
}

TargetLock::State TargetLock::state_at(Servers::Server& server) const {
  const UserRights users = users_at(*server.client);
  if (users.contains(user_)) return unlocked_among(users).empty() ? State::kWhole : State::kAbsent;
  const bool taken =
      locked_runs_.contains(server.run) || std::ranges::any_of(users | std::views::keys, is_of_a_migration);
  return taken ? State::kTaken : State::kAbsent;
}

void TargetLock::extend_to(Servers::Server& server) {
  const UserRights users = users_at(*server.client);
  if (!users.contains(user_)) {
    Rights rules = rules_of_caller(*server.client);
    rules.insert(rules.end(), {"resetpass", '>' + password_});
    server.client->demand(setting(user_, rules));
    locked_runs_.insert(server.run);
  }
  // A keeper says that its user is locked, so the two change in one transaction.
  for (const std::string& user : unlocked_among(users)) {
    const Rights locked = without_writes(*server.client, user);
    for (const Command& command :
         {Command{"MULTI"}, setting(keeper_of(user), users.at(user)), setting(user, locked), Command{"EXEC"}})
      server.client->demand(command);
  }
}

void TargetLock::release(Servers& servers) {
  if (!std::exchange(held_, false)) return;
  for (auto& [address, server] : servers.all()) {
    if (!server.client) {
      fmt::print("{} is out of reach. If it refuses writes when it is back, run quorate accept.\n",
                 address.text());
    } else if (const UserRights users = users_at(*server.client); users.contains(user_)) {
      unlock(*server.client, users, !locked_runs_.contains(server.run));
    }
  }
}

void TargetLock::log_in(client::Client& writer) const {
  if (writer.call({"AUTH", user_, password_}).is_error())
    throw client::RefusedError(writer.address().text() + " does not have the migration's user");
}

bool release_any_lock(const Side& side) {
  Servers servers(side);
  servers.look();
  bool found = false;
  for (Servers::Server& server : answering(servers) | std::views::filter(allows_locks)) {
    const UserRights users = users_at(*server.client);
    const auto of_a_lock = [](const std::string& user) { return is_of_a_migration(user) || is_keeper(user); };
    if (std::ranges::none_of(users | std::views::keys, of_a_lock)) continue;
    unlock(*server.client, users, /*may_have_been_loaded=*/true);
    found = true;
  }
  return found;
}

}  // namespace quorate::migrate
