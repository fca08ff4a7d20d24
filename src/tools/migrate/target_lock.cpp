#include "tools/migrate/target_lock.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "os/entropy.h"

namespace quorate::migrate {
namespace {

constexpr std::string_view kKeeperPrefix = "quorate-rights-of-";
constexpr std::string_view kScratchUser = "quorate-migrate-scratch";

std::string keeper_of(const std::string& user) { return std::string(kKeeperPrefix) + user; }
bool is_of_a_migration(const std::string& user) {
  constexpr std::size_t kDigits = 16;
  return user.starts_with(kConnectionPrefix) && user.size() == kConnectionPrefix.size() + kDigits &&
         user.find_first_not_of("0123456789abcdef", kConnectionPrefix.size()) == std::string::npos;
}
bool is_keeper(const std::string& user) { return user.starts_with(kKeeperPrefix); }

// An operator may still empty the target for another try. The migration never flushes, so the audit sees
// that.
Rights without_writes(client::Client& server, Rights rights) {
  const std::string scratch(kScratchUser);
  server.demand(setting(scratch, rights));
  rights.insert(rights.end(), {"clearselectors", "-@write"});
  for (const std::string flush : {"flushall", "flushdb"}) {
    if (server.demand({"ACL", "DRYRUN", scratch, flush}).text == "OK") rights.push_back('+' + flush);
  }
  server.demand({"ACL", "DELUSER", scratch});
  return rights;
}

// What the lock leaves of these rights, as the server would list it.
const Rights& locked_form(client::Client& server, const Rights& rights, LockedForms& known) {
  const Rights key = in_fixed_order(rights);
  if (const auto found = known.find(key); found != known.end()) return found->second;
  const std::string scratch(kScratchUser);
  server.demand(setting(scratch, without_writes(server, rights)));
  const Rights locked = users_at(server)[scratch];
  server.demand({"ACL", "DELUSER", scratch});
  return known[key] = locked;
}

// The rights that the user should have without the lock, or nothing if it is just as the lock left it.
// An operator's change since then is newer than the kept rights, and may be narrower.
std::optional<Rights> newer_rights(client::Client& server, const UserRights& users, const std::string& user,
                                   LockedForms& known) {
  const Rights& now = users.at(user);
  const auto keeper = users.find(keeper_of(user));
  if (keeper == users.end()) return now;
  const Rights& locked = locked_form(server, keeper->second, known);
  if (in_fixed_order(now) == in_fixed_order(locked)) return std::nullopt;
  const auto [end_of_lock, added] = std::ranges::mismatch(locked, now);
  if (end_of_lock != locked.end()) return now;
  Rights changed = keeper->second;
  changed.insert(changed.end(), added, now.end());
  return changed;
}

auto ordinary_among(const UserRights& users) {
  return users | std::views::keys | std::views::filter([](const std::string& user) {
           return !is_of_a_migration(user) && !is_keeper(user) && user != kScratchUser;
         });
}

void say_changed(const client::Client& server, const UserRights& users, const std::string& user) {
  if (const auto keeper = users.find(keeper_of(user)); keeper != users.end()) {
    fmt::print(
        "The user {} at {} was changed during the migration, so check its rights afterwards. It had: {}\n",
        user, server.address().text(), fmt::join(keeper->second, " "));
  }
}

// Sentinel saves a server's settings at a failover, and a lock that was saved would return at a restart.
void unlock(client::Client& server, const UserRights& users, bool may_have_been_loaded) {
  for (const std::string& user : users | std::views::keys | std::views::filter(is_of_a_migration))
    server.demand({"ACL", "DELUSER", user});
  LockedForms known;
  for (const std::string& user : ordinary_among(users)) {
    if (!users.contains(keeper_of(user))) continue;
    const std::optional<Rights> newer = newer_rights(server, users, user, known);
    if (newer) say_changed(server, users, user);
    server.demand(setting(user, newer.value_or(users.at(keeper_of(user)))));
  }
  for (const std::string& keeper : users | std::views::keys | std::views::filter(is_keeper))
    server.demand({"ACL", "DELUSER", keeper});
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

TargetLock::State TargetLock::state_at(Servers::Server& server) {
  const UserRights users = users_at(*server.client);
  const auto is_unlocked = [&](const std::string& user) {
    return newer_rights(*server.client, users, user, locked_forms_[server.run]).has_value();
  };
  if (users.contains(user_))
    return std::ranges::any_of(ordinary_among(users), is_unlocked) ? State::kAbsent : State::kWhole;
  const bool taken =
      locked_runs_.contains(server.run) || std::ranges::any_of(users | std::views::keys, is_of_a_migration);
  return taken ? State::kTaken : State::kAbsent;
}

void TargetLock::extend_to(Servers::Server& server) {
  const UserRights users = users_at(*server.client);
  if (!users.contains(user_)) {
    // The migration may do no more than the login that the operator gave it.
    Rights rules = rules_of_caller(*server.client);
    rules.insert(rules.end(), {"resetpass", '>' + password_});
    server.client->demand(setting(user_, rules));
    locked_runs_.insert(server.run);
  }
  LockedForms& known = locked_forms_[server.run];
  for (const std::string& user : ordinary_among(users)) {
    const std::optional<Rights> kept = newer_rights(*server.client, users, user, known);
    if (!kept) continue;
    say_changed(*server.client, users, user);
    const Rights locked = without_writes(*server.client, *kept);
    for (const Command& command :
         {Command{"MULTI"}, setting(keeper_of(user), *kept), setting(user, locked), Command{"EXEC"}})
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

Release release_any_lock(const Side& side) {
  Servers servers(side);
  servers.look();
  Release release;
  for (const auto& [address, server] : servers.all()) {
    if (!server.client) release.out_of_reach.push_back(address);
  }
  for (Servers::Server& server : answering(servers) | std::views::filter(allows_locks)) {
    const UserRights users = users_at(*server.client);
    const auto of_a_lock = [](const std::string& user) { return is_of_a_migration(user) || is_keeper(user); };
    if (std::ranges::none_of(users | std::views::keys, of_a_lock)) continue;
    unlock(*server.client, users, /*may_have_been_loaded=*/true);
    release.found = true;
  }
  return release;
}

}  // namespace quorate::migrate
