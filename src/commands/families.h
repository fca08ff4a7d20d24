// Every family of commands that needs no server. Each is defined in the file of the same name.
#pragma once

#include "commands/command.h"

namespace quorate::commands {

// Strings, keys and hashes.

// Collections.
Family list_commands();
Family set_commands();
Family sorted_set_commands();
Family sorted_set_range_commands();
Family sorted_set_algebra_commands();
Family geo_commands();
Family geo_search_commands();

// Connections, transactions, scripts and messages.

inline std::vector<Family> builtin_families() {
  return {
      // Strings, keys and hashes.

      // Collections.
      list_commands(),
      set_commands(),
      sorted_set_commands(),
      sorted_set_range_commands(),
      sorted_set_algebra_commands(),
      geo_commands(),
      geo_search_commands(),

      // Connections, transactions, scripts and messages.
  };
}

}  // namespace quorate::commands
