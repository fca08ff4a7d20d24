// The server around an Executor, for programs that need none: every slot is open, and nothing goes anywhere.
#pragma once

#include "commands/host.h"

namespace quorate::commands {

class QuietHost : public Host {
  Instant clock() override { return {}; }
  bool out_of_memory() override { return false; }
  bool is_open(std::optional<Slot>, bool) override { return true; }
  void push(Session&, std::string_view) override {}
  void disconnect(Session&) override {}
  void log(std::string_view) override {}
};

}  // namespace quorate::commands
