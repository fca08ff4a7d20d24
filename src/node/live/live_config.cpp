#include "node/live/live_config.h"

#include <fmt/core.h>

#include "base/login_lease.h"
#include "commands/keys/digest.h"
#include "node/live/access_files.h"
#include "os/log.h"
#include "os/socket.h"
#include "os/text_file.h"

namespace quorate::node {
namespace {

using Kind = SharedValue::Kind;

constexpr Duration kLookAtFollowersEvery = 250ms;
constexpr Duration kTimeToCompare = 1s;
constexpr Duration kLongestDelay = 1s;  // Of a login, which runs whether or not the users are confirmed.
constexpr Duration kAskForProofAfter = 2s;
constexpr Duration kRefuseAfter = 3s;
constexpr std::size_t kMaxNames = 2048;
// A name that was deleted or reset is kept too, so that no node can bring it back.
constexpr std::size_t kMaxNamesEver = 100'000;
constexpr std::size_t kMaxNameBytes = 256;
constexpr std::size_t kMaxValueBytes = 16 << 10;

void require(bool met, std::string_view otherwise) {
  if (!met) throw std::runtime_error(std::string(otherwise));
}

const Setting& live_setting(std::string_view name) {
  const Setting& setting = require_setting(name);
  require(
      setting.change == Setting::Change::kLive,
      fmt::format("{} is read only at start; change it in each node's file, and restart them", setting.name));
  return setting;
}

std::string rules_of(const commands::Users& users, std::string_view name) {
  const auto user = users.find(name);
  return user ? user->describe().substr(fmt::format("user {} ", name).size()) : "";
}

// The passwords that a change removes stay in its value as pairs of rules that cancel out, "#hash !hash". By
// them `quorate user` tells a repeat of that change from a mistyped password.
std::string removals_among(commands::Args rules, const commands::User* outcome) {
  std::string pairs;
  for (const std::string_view rule : rules) {
    if (!rule.starts_with('<') && !rule.starts_with('!')) continue;
    const std::string hash =
        rule[0] == '<' ? commands::sha256_hex(rule.substr(1)) : std::string(rule.substr(1));
    if (!outcome->password_hashes.contains(hash)) pairs += fmt::format("#{0} !{0} ", hash);
  }
  return pairs;
}

std::string title_of(const SharedValue& shared) {
  return fmt::format("{} {}",
                     shared.kind == Kind::kUser      ? "user"
                     : shared.kind == Kind::kContact ? "contact"
                                                     : "setting",
                     shared.name);
}

}  // namespace

LiveConfig::LiveConfig(Settings& settings, commands::Executor& executor, Health& health,
                       const net::Loop& loop, const Folder& folder, Links& links,
                       std::function<void()> settings_changed)
    : store(loop, folder, links,
            [this](const SharedValue& shared, bool doubtful) {
              os::log_info("The cluster's {} is now {}", title_of(shared),
                           !shared.value                   ? "left to each node"
                           : shared.kind == Kind::kSetting ? *shared.value
                           : shared.value->empty()         ? "deleted"
                                                           : "changed");
              apply(shared);
              if (shared.kind == Kind::kSetting) settings_changed_();
              if (shared.kind != Kind::kUser) return;
              // They may have been let in by a password that the cluster had already dropped.
              if (store.behind(os::now())) executor_.log_out(shared.name);
              if (doubtful) executor_.log_out_lapsed(shared.name);
            }),
      operators(settings, folder),
      settings_(settings),
      initial_(settings),
      exposed_(!os::Endpoint::resolve(settings.bound()).loopback()),
      executor_(executor),
      health_(health),
      settings_changed_(std::move(settings_changed)),
      acl_text_(read_acl_file(settings)) {
  load_users(settings.password, acl_text_);
  for (const SharedValue& shared : store.values().all()) {
    if (shared.kind == Kind::kSetting) apply(shared);
  }
}

void LiveConfig::require_closed(const commands::Users& users) const {
  const auto user = users.find(commands::kDefaultUser);
  require(!exposed_ || !user->enabled || !user->any_password,
          "the user default may not be nopass, since this node listens beyond loopback");
}

commands::Users LiveConfig::users_in(std::string_view password, std::string_view acl_text) const {
  commands::Users users = executor_.users().fresh();
  users.load(password, settings_.acl_file.empty() ? std::nullopt : std::optional(acl_text));
  require_closed(users);
  return users;
}

std::string LiveConfig::rules_in_files(std::string_view user) const {
  return rules_of(users_in(settings_.password, acl_text_), user);
}

SharedValue LiveConfig::checked(Kind kind, std::string_view name, std::optional<commands::Args> words) const {
  require(!name.empty() && name.size() <= kMaxNameBytes,
          fmt::format("a name has 1 to {} bytes", kMaxNameBytes));
  SharedValue shared{kind, std::string(kind == Kind::kSetting ? live_setting(name).name : name)};
  if (words && kind == Kind::kSetting) {
    require(words->size() == 1, "a setting takes one value");
    Settings trial = settings_;
    live_setting(name).assign(trial, shared.value.emplace(words->front()));
  } else if (words) {
    const auto spaced = [](std::string_view rule) {
      return rule.find_first_of(" \r\n") != std::string_view::npos && rule[0] != '>' && rule[0] != '<';
    };
    require(std::ranges::none_of(*words, spaced), "a pattern cannot hold a space");
    require(words->empty() || !executor_.users().is_misplaced_password(name), commands::kNameComesFirst);
    commands::Users trial = executor_.users().fresh();
    trial.define(name, *words);
    if (name == commands::kDefaultUser) require_closed(trial);
    shared.value = removals_among(*words, trial.find(name).get()) + rules_of(trial, name);
  }
  require(shared.value.value_or("").size() <= kMaxValueBytes,
          fmt::format("a value has {} bytes at most", kMaxValueBytes));
  const std::vector<SharedValue>& all = store.values().all();
  const SharedValue* const known = store.values().find(kind, shared.name);
  require(!shared.in_use() || (known != nullptr && known->in_use()) ||
              std::cmp_less(std::ranges::count_if(all, &SharedValue::in_use), kMaxNames),
          fmt::format("the cluster keeps {} settings and users at most; delete some, or use the acl-file",
                      kMaxNames));
  require(
      known != nullptr || all.size() < kMaxNamesEver,
      fmt::format("the cluster has had {} names, which is the most; use one of them again", kMaxNamesEver));
  return shared;
}

LoginVerdict LiveConfig::judge(LoginStake stake, Instant now) {
  if (store.confirm(now - kLoginLease, now)) return LoginVerdict::kRun;
  const Duration waited = store.unconfirmed_for(now);
  if (stake == LoginStake::kSecrecy)
    return waited < kRefuseAfter ? LoginVerdict::kWait : LoginVerdict::kRefuse;
  if (stake == LoginStake::kOperation)
    return waited < kAskForProofAfter && !store.isolated() ? LoginVerdict::kWait : LoginVerdict::kRefuse;
  if (waited < kLongestDelay && !store.isolated()) return LoginVerdict::kWait;
  store.note_unconfirmed_login(now);
  return LoginVerdict::kRun;
}

Instant LiveConfig::logins_trusted_until() const { return store.confirmed_at() + kLoginLease; }

// A shared user outranks its line. If that line has changed, success would say that the change is in force.
void LiveConfig::check_users(std::string_view password, std::string_view text) const {
  const commands::Users next = users_in(password, text), last = users_in(password, acl_text_);
  const commands::User nobody{.commands = std::vector<bool>(executor_.commands().size())};
  for (const SharedValue& shared : store.values().all()) {
    if (shared.kind != Kind::kUser || !shared.value) continue;
    const auto in = [&](const commands::Users& users) {
      const auto user = users.find(shared.name);
      return user ? *user : nobody;
    };
    const commands::User wanted = in(next);
    // The old password may still be in force, since a rotation removes it afterwards.
    require(password == settings_.password || shared.name != commands::kDefaultUser ||
                !wanted.accepts(password) || !in(executor_.users()).enabled ||
                in(executor_.users()).accepts(password),
            "the password file has changed, but quorate user has defined the user default, and outranks the "
            "file. "
            "Add the new password with quorate user first");
    for (const auto same : {&commands::User::has_rights_of, &commands::User::has_passwords_of}) {
      require((wanted.*same)(in(last)) || (wanted.*same)(in(executor_.users())),
              fmt::format(
                  "the ACL file changes the user {}, but quorate user has defined that user, and outranks "
                  "the file. Make the same change with quorate user, or hand the user back to the file with "
                  "its --reset, and then try again",
                  shared.name));
    }
  }
}

void LiveConfig::load_users(std::string_view password, std::string text, commands::Session* asker) {
  check_users(password, text);
  commands::Users users = users_in(password, text);
  for (const SharedValue& shared : store.values().all()) {
    if (shared.kind != Kind::kUser || !shared.value) continue;
    try {
      users.define(shared.name, *shared.value);
    } catch (const std::runtime_error& error) {
      unusable_[title_of(shared)] = error.what();
      users.define(shared.name, "off");
    }
  }
  acl_text_ = std::move(text);
  settings_.password = std::string(password);
  executor_.adopt_users(users, std::nullopt, asker);
  health_stale_ = true;
}

Settings LiveConfig::settings_with(const SharedValue& shared) const {
  Settings settings = settings_;
  apply_setting(shared, settings);
  return settings;
}

void LiveConfig::apply_setting(const SharedValue& shared, Settings& settings) const {
  if (!shared.value && find_setting(shared.name) == nullptr) return;
  const Setting& setting = live_setting(shared.name);
  setting.assign(settings, shared.value.value_or(
                               initial_.automatic.contains(setting.name) ? "auto" : setting.show(initial_)));
}

// Only that user, so that what ACL SETUSER has done to the others stays.
void LiveConfig::apply_user(const SharedValue& shared) {
  commands::Users users = shared.value ? executor_.users().fresh() : users_in(settings_.password, acl_text_);
  if (shared.value) users.define(shared.name, *shared.value);
  executor_.adopt_users(users, shared.name);
}

// A later release may have rules that this one lacks. The user is then turned off here, since the rules may
// be what takes a right away.
void LiveConfig::apply(const SharedValue& shared) {
  health_stale_ = true;
  unusable_.erase(title_of(shared));
  try {
    if (shared.kind == Kind::kSetting) apply_setting(shared, settings_);
    if (shared.kind == Kind::kUser) apply_user(shared);
  } catch (const std::runtime_error& error) {
    unusable_[title_of(shared)] = error.what();
    if (shared.kind == Kind::kUser) apply_user({Kind::kUser, shared.name, 0, "off"});
  }
}

// One with other users is not admitted, and its reads wait. A primary has frequent turns without asking.
void LiveConfig::update_followers(const cluster::Routing& routing, const replication::ShardCopy& replica,
                                  Instant now) {
  if (now < look_at_followers_ || !replica.leading()) return;
  const std::vector<NodeId> earlier = std::exchange(differing_, {});
  std::vector<Address> differing;
  for (const replication::FollowerStats& follower : replica.stats().followers) {
    if (!follower.other_users) continue;
    differing_.push_back(follower.member.node);
    // At first the tool may be about to tell it.
    if (std::ranges::count(earlier, follower.member.node) == 0) continue;
    const auto node = std::ranges::find(routing.nodes, follower.member.node, &cluster::Routing::Node::id);
    if (node != routing.nodes.end()) differing.push_back(node->address);
  }
  look_at_followers_ = now + (differing.empty() ? kLookAtFollowersEvery : kTimeToCompare);
  store.compare_with(differing);
}

Instant LiveConfig::tick(const cluster::Routing& routing, replication::ShardCopy& replica, Instant now) {
  const Instant due = store.tick(routing, now);
  // A primary that cannot save them must still admit the copies that will take over from it.
  replica.set_users(replica.leading() ? store.values().users_digest() : store.saved_users());
  update_followers(routing, replica, now);
  const std::string& failure = store.save_failure();
  if (!std::exchange(health_stale_, !failure.empty()) && failure.empty()) return due;
  health_.set("shared", !failure.empty() ? "cannot save the cluster's settings and users: " + failure
                        : unusable_.empty()
                            ? ""
                            : fmt::format("cannot use the cluster's {}: {}", unusable_.begin()->first,
                                          unusable_.begin()->second));
  return due;
}

}  // namespace quorate::node
