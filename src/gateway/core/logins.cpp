#include "gateway/core/logins.h"

#include <algorithm>

#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr Duration kCheckAgainAfter = 1s;
constexpr Duration kLongestPause = 400ms;
constexpr Duration kKeepIdle = 1s;
constexpr std::size_t kMaxIdle = 8;
constexpr std::size_t kMaxChecksAtOnce = 64;
constexpr std::size_t kMaxLoginsCompared = 8;  // With a new one of the same user.
constexpr std::size_t kMaxPasswords = 4;
constexpr std::string_view kNoLogin = text_of(resp::Reason::kNoAuth);
constexpr std::string_view kNoNode = "TRYAGAIN The gateway reaches no node";

void add_password(Login& login, const std::string& password) {
  std::vector<std::string>& passwords = login.passwords;
  if (passwords.empty()) passwords.push_back(login.password);
  if (std::ranges::count(passwords, password) != 0) return;
  if (passwords.size() == kMaxPasswords) passwords.erase(passwords.begin() + 1);
  passwords.push_back(password);
}

}  // namespace

class Logins::Attempt final : public Link {
 public:
  Attempt(Logins& logins, Check& check)
      : Link(logins.dialler_, logins.node_to_ask(check),
             std::make_shared<Login>(Login{check.login->user, check.login->password}),
             resp::Protocol::kResp2),
        logins_(logins),
        check_(&check) {}

  void ask_again(Check& check) {
    check_ = &check;
    check.login->user.empty() ? try_without_login()
                              : send({"AUTH", check.login->user, check.login->password});
  }

 private:
  void conclude(std::string_view refusal) {
    logins_.conclude(*std::exchange(check_, nullptr), refusal, this);
  }

  // RESET logs the link out, unless the default user has no password.
  void try_without_login() {
    send({"RESET"});
    send({"HELLO"});
    replies_to_reset_ = 2;
  }

  // No login is accepted before its rights are known. Returns whether it has asked for them.
  bool ask_for_rights() {
    if (!logins_.dialler_.lacks_rights_of(*check_->login)) return false;
    rights_asked_in_ = logins_.dialler_.users_edition;
    send({"GATEWAY", "DENIED"});
    return true;
  }

  // A default user who has no password accepts every one.
  void finish() { check_->login->user == "default" ? try_without_login() : conclude(""); }

  void on_ready() override {
    if (!ask_for_rights()) finish();
  }
  void on_reply(std::string_view reply) override {
    const bool accepted = !reply.starts_with('-');
    if (check_ == nullptr) return close();
    if (const std::uint64_t edition = std::exchange(rights_asked_in_, 0); edition != 0) {
      // An older node gives ERR, since it lacks the command.
      if (!accepted && !reply.starts_with("-ERR ")) return close();
      check_->login->rights.learn(logins_.table_, reply, edition);
      return finish();
    }
    if (replies_to_reset_ > 0) {
      if (--replies_to_reset_ > 0) return;
      check_->login->needs_no_password = accepted;
      if (!check_->login->user.empty()) return conclude("");
      if (!accepted) return conclude(kNoLogin);
    }
    if (accepted) return on_ready();
    resp::access_denied(reply) ? conclude(error_text(reply)) : close();
  }
  void on_lost(std::string_view why, bool denied) override {
    if (check_ == nullptr) return;
    if (denied) {
      conclude(check_->login->user.empty() ? kNoLogin : why);
    } else if (check_->node) {
      conclude(kNoNode);
    }
  }

  Logins& logins_;
  Check* check_;  // Null while it is idle.
  int replies_to_reset_ = 0;
  std::uint64_t rights_asked_in_ = 0;  // An edition of the users, until the answer.
};

Logins::Logins(Dialler& dialler, const ShardMap& map, Directory& directory, const commands::Table& table)
    : dialler_(dialler), map_(map), directory_(directory), table_(table) {}

Logins::~Logins() = default;

std::shared_ptr<Login> Logins::find(std::string_view user, std::string_view password) {
  if (known_.size() > 2 * known_when_pruned_) {
    std::erase_if(known_, [](const auto& entry) { return entry.second.expired(); });
    known_when_pruned_ = known_.size();
  }
  std::weak_ptr<Login>& entry = known_[{std::string(user), std::string(password)}];
  std::shared_ptr<Login> login = entry.lock();
  if (!login) entry = login = std::make_shared<Login>(Login{std::string(user), std::string(password)});
  return login;
}

bool Logins::judge(const std::shared_ptr<Login>& login, Instant since) {
  if (login->judged_at >= since) return true;
  const Instant now = dialler_.host.now();
  if (!login->being_checked) {
    login->being_checked = true;
    // A client may not send its login again, so that waits as long as a write in doubt.
    const Options& options = dialler_.options;
    checks_.push_back({login, now + (login->user.empty() ? options.hold_time
                                                         : std::max(options.hold_time, options.doubt_time))});
  }
  return false;
}

bool Logins::leads(const Address& node) const {
  return std::ranges::any_of(map_.active(), [&](ShardIndex shard) { return map_[shard].primary == node; });
}

// A change of users is complete only when every primary has it, while another node may have been away.
Address Logins::node_to_ask(const Check& check) {
  if (check.node) return *check.node;
  const auto& shards = map_.active();
  if (map_.home() == kNoShard || shards.empty() || check.pause == kLongestPause)
    return directory_.some_node();
  return map_[check.began == kNever ? map_.home() : shards[asked_++ % shards.size()]].primary;
}

std::unique_ptr<Logins::Attempt> Logins::attempt(Check& check) {
  if (idle_.empty() || check.began != kNever || check.node) return std::make_unique<Attempt>(*this, check);
  std::unique_ptr<Attempt> link = std::move(idle_.back());
  idle_.pop_back();
  link->ask_again(check);
  return link;
}

void Logins::conclude(Check& check, std::string_view refusal, const Attempt* answered) {
  check.done = true;
  if (refusal.empty() && !check.elder && !check.login->accepted()) compare_with_others(check.login);
  check.login->being_checked = false;
  check.login->judged_at = answered != nullptr ? check.began : dialler_.host.now();
  check.login->refusal = refusal;
  check.login->reason = resp::reason_of(refusal);
  for (std::unique_ptr<Attempt>& attempt : check.attempts) {
    const bool keep = attempt.get() == answered && attempt->ready() && idle_.size() < kMaxIdle;
    keep ? idle_.push_back(std::move(attempt)) : dialler_.retire(std::move(attempt));
  }
  if (check.node && !refusal.empty() && refusal != kNoNode) throw_out(*check.elder);
  if (check.node || !refusal.empty()) return;
  if (!check.elder) return directory_.offer(check.login);
  add_password(*check.elder, check.newcomer->password);
  add_password(*check.newcomer, check.login->password);
}

// If a user's older password still works after a new one has, both are the same user's, and not those of a
// user who was deleted and a namesake.
void Logins::compare_with_others(const std::shared_ptr<Login>& newcomer) {
  const std::string& user = newcomer->user;
  const Instant deadline = dialler_.host.now() + dialler_.options.hold_time;
  std::size_t compared = 0;
  for (auto entry = known_.lower_bound({user, ""});
       entry != known_.end() && entry->first.first == user && compared < kMaxLoginsCompared; ++entry) {
    const std::shared_ptr<Login> elder = entry->second.lock();
    if (!elder || elder == newcomer || (elder->passwords.empty() && !elder->accepted())) continue;
    ++compared;
    for (const std::string& password :
         elder->passwords.empty() ? std::vector{elder->password} : elder->passwords) {
      if (password == newcomer->password) continue;
      checks_.push_back({.login = std::make_shared<Login>(Login{user, password}),
                         .deadline = deadline,
                         .elder = elder,
                         .newcomer = newcomer});
    }
  }
}

// A node that is alive has closed its link, as for CLIENT KILL or a deleted user, and its own password is no
// longer good. A client of that node would now be out.
void Logins::throw_out(Login& login) {
  login.passwords.clear();
  login.judged_at = Instant::min();
  const std::map<std::uint64_t, Link*>& links = dialler_.open_links;
  for (auto next = links.begin(); next != links.end();) {
    const auto [number, link] = *next;
    if (link->borrows_for(login)) link->fail("its login was ended");
    next = links.upper_bound(number);
  }
}

// The logins that the directory borrowed are no longer good, and clients that are logged in bring no new one.
void Logins::search_for_directory(Instant now) {
  next_search_ = now + kCheckAgainAfter;
  for (const auto& [key, entry] : known_) {
    const std::shared_ptr<Login> login = entry.lock();
    if (login && (login->refusal.empty() || login->refusal == kNoNode)) judge(login, now);
  }
}

Instant Logins::turn(Instant now) {
  if (now >= next_search_ && directory_.locked_out()) search_for_directory(now);
  for (const auto& [login, node] : std::exchange(dialler_.hang_ups, {})) {
    checks_.push_back({.login = std::make_shared<Login>(Login{login->user, login->password}),
                       .deadline = now + dialler_.options.hold_time,
                       .elder = login,
                       .node = node});
  }
  std::erase_if(idle_, [&](const std::unique_ptr<Attempt>& link) {
    return !link->ready() || now > link->heard_at() + kKeepIdle || !leads(link->node());
  });
  Instant due = kNever;
  std::size_t running = 0;
  for (Check& check : checks_) {
    if (check.done) continue;
    if (now >= check.deadline) {
      conclude(check, kNoNode);
      due = now;
      continue;
    }
    due = std::min(due, check.deadline);
    if (++running > kMaxChecksAtOnce) continue;
    if (now >= check.next_attempt) {
      std::erase_if(check.attempts, [&](const auto& attempt) { return attempt->slow_to_greet(now); });
      check.attempts.push_back(attempt(check));
      // Whoever has asked by this microsecond is served.
      check.began = std::min(check.began, dialler_.host.now() + 1us);
      check.next_attempt = check.node ? kNever : now + check.pause;
      check.pause = std::min(2 * check.pause, kLongestPause);
    }
    due = std::min(due, check.next_attempt);
  }
  checks_.remove_if([](const Check& check) { return check.done; });
  return due;
}

}  // namespace quorate::gateway
