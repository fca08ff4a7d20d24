// Asks the nodes whether a login is good. The gateway itself knows no user.
#pragma once

#include <list>
#include <map>

#include "gateway/core/directory.h"

namespace quorate::gateway {

class Logins {
 public:
  Logins(Dialler& dialler, const ShardMap& map, Directory& directory, const commands::Table& table);
  ~Logins();

  // Clients with the same name and password share one.
  std::shared_ptr<Login> find(std::string_view user, std::string_view password);
  // Whether the login has a judgement that is good enough for a client that first asked at `since`. If not,
  // one comes in a later turn. A password may have just been set or removed, so a node must be asked after
  // that.
  bool judge(const std::shared_ptr<Login>& login, Instant since);

  std::size_t being_checked() const { return checks_.size(); }
  // Returns when it is next due.
  Instant turn(Instant now);

 private:
  class Attempt;
  // It tries one node after another, without giving up on the earlier ones, until any answers.
  struct Check {
    std::shared_ptr<Login> login;
    Instant deadline;
    Instant began = kNever;
    Instant next_attempt = Instant::min();
    Duration pause = 25ms;
    std::vector<std::unique_ptr<Attempt>> attempts;
    bool done = false;
    // If it is accepted, these two learn each other's password.
    std::shared_ptr<Login> elder;
    std::shared_ptr<Login> newcomer;
    // Only this node is asked, and once. It has hung up on `elder`, which is thrown out if it is refused.
    std::optional<Address> node;
  };

  Address node_to_ask(const Check& check);
  bool leads(const Address& node) const;
  std::unique_ptr<Attempt> attempt(Check& check);
  void conclude(Check& check, std::string_view refusal, const Attempt* answered = nullptr);
  void compare_with_others(const std::shared_ptr<Login>& newcomer);
  void throw_out(Login& login);
  void search_for_directory(Instant now);

  Dialler& dialler_;
  const ShardMap& map_;
  Directory& directory_;
  const commands::Table& table_;
  std::map<std::pair<std::string, std::string>, std::weak_ptr<Login>> known_;
  std::size_t known_when_pruned_ = 0;
  std::list<Check> checks_;
  // Links that have lately answered, so that clients which come and go do not cost a connection each.
  std::vector<std::unique_ptr<Attempt>> idle_;
  std::size_t asked_ = 0;
  Instant next_search_ = Instant::min();
};

}  // namespace quorate::gateway
