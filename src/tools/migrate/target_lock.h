// Takes the right to write from every user of a Redis or Valkey target but one of the migration's own (M5).
// Each server keeps its users' earlier rights in disabled users, so any later run can give them back.
#pragma once

#include "tools/migrate/acl_rights.h"
#include "tools/migrate/servers.h"

namespace quorate::migrate {

using LockedForms = std::map<Rights, Rights>;  // What the lock leaves of each user's rights.

// Its methods act on the servers that answered the last look, and throw client::Error.
class TargetLock {
 public:
  enum class State {
    kAbsent,  // The server is new to the migration, has restarted, or has a new or changed user.
    kWhole,
    kTaken,  // By a later migration, or by quorate accept.
  };

  explicit TargetLock(std::string user);

  // False, with nothing changed, if a server keeps its ACLs from the command's user.
  bool take(Servers& servers);
  bool is_held() const { return held_; }
  State state_at(Servers::Server& server);
  void extend_to(Servers::Server& server);
  void release(Servers& servers);
  void log_in(client::Client& writer) const;  // Safe from any thread.

 private:
  const std::string user_;
  const std::string password_;
  bool held_ = false;
  std::set<std::string> locked_runs_;
  std::map<std::string, LockedForms> locked_forms_;  // By run, since releases list rights differently.
};

struct Release {
  bool found = false;
  std::vector<Address> out_of_reach;  // They may still have it.
};
Release release_any_lock(const Side& side);

}  // namespace quorate::migrate
