// Every family of commands that needs no server. Each is defined in the file of the same name.
#pragma once

#include "commands/command.h"

namespace quorate::commands {

// Strings, keys and hashes.

// Collections.

// Connections, transactions, scripts and messages.

inline std::vector<Family> builtin_families() {
  return {
      // Strings, keys and hashes.

      // Collections.

      // Connections, transactions, scripts and messages.
  };
}

}  // namespace quorate::commands
