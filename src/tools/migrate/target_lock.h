// Takes the right to write from every user of a Redis or Valkey target but one of the migration's own (M5).
// Each server keeps its users' earlier rights in disabled users, so any later run can give them back.
#pragma once

#include "tools/migrate/servers.h"

namespace quorate::migrate {

// Its methods act on the servers that answered the last look, and throw client::Error.
class TargetLock {
 public:
  enum class State {
    kAbsent,  // The server is new to the migration, has restarted, or has a new user.
    kWhole,
    kTaken,  // By a later migration, or by quorate accept.
  };

  explicit TargetLock(std::string user);

  // False, with nothing changed, if a server keeps its ACLs from the command's user.
  bool take(Servers& servers);
  bool is_held() const { return held_; }
  State state_at(Servers::Server& server) const;
  void extend_to(Servers::Server& server);
  void release(Servers& servers);
  void log_in(client::Client& writer) const;  // Safe from any thread.

 private:
  const std::string user_;
  const std::string password_;
  bool held_ = false;
  std::set<std::string> locked_runs_;
};

// Releases the lock of any migration. Returns whether there was one.
bool release_any_lock(const Side& side);

}  // namespace quorate::migrate
