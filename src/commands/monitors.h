// MONITOR: shows each command, as it runs, to the sessions that have asked. The host bounds what a watcher
// leaves unread, as it does for a subscriber.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "commands/command.h"

namespace quorate::commands {

class Monitors {
 public:
  // `call` is the MONITOR. With a pattern, its session sees only the commands on such keys and channels.
  void add(const Call& call, std::optional<std::string> pattern);
  void forget(Session& session);

  // Call it before the command's handler.
  void show(const Call& call) {
    if (!watchers_.empty() && !is_exec(call)) [[unlikely]]
      tell_watchers(call);
  }
  // An EXEC is shown after its commands.
  void show_exec(const Call& call) {
    if (!watchers_.empty()) [[unlikely]]
      tell_watchers(call);
  }

 private:
  struct Watcher {
    Session* session;
    std::optional<std::string> pattern;
  };

  static bool is_exec(const Call& call);
  void tell_watchers(const Call& call) const;

  const Command* monitor_ = nullptr;
  std::vector<Watcher> watchers_;
};

}  // namespace quorate::commands
