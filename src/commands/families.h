// Every family of commands that needs no server. Each is defined in a file of its own.
#pragma once

#include "commands/command.h"

namespace quorate::commands {

// Strings, keys and hashes.
Family string_commands();
Family key_commands();
Family hash_commands();
Family hash_expiry_commands();
Family bitmap_commands();
Family hyperloglog_commands();

// Collections.
Family list_commands();
Family set_commands();
Family sorted_set_commands();
Family sorted_set_range_commands();
Family sorted_set_algebra_commands();
Family geo_commands();
Family geo_search_commands();
Family stream_commands();
Family stream_read_commands();
Family stream_group_commands();
Family stream_pending_commands();

// Connections, transactions, scripts and messages.
Family connection_commands();
Family tracking_commands();
Family introspection_commands();
Family hot_key_commands();
Family monitor_commands();
Family acl_commands();
Family transaction_commands();
Family once_commands();
Family tagged_commands();
Family gateway_link_commands();
Family pubsub_commands();
Family script_commands();
Family function_commands();

inline std::vector<Family> builtin_families() {
  return {
      // Strings, keys and hashes.
      string_commands(),
      key_commands(),
      hash_commands(),
      hash_expiry_commands(),
      bitmap_commands(),
      hyperloglog_commands(),

      // Collections.
      list_commands(),
      set_commands(),
      sorted_set_commands(),
      sorted_set_range_commands(),
      sorted_set_algebra_commands(),
      geo_commands(),
      geo_search_commands(),
      stream_commands(),
      stream_read_commands(),
      stream_group_commands(),
      stream_pending_commands(),

      // Connections, transactions, scripts and messages.
      connection_commands(),
      tracking_commands(),
      introspection_commands(),
      hot_key_commands(),
      monitor_commands(),
      acl_commands(),
      transaction_commands(),
      once_commands(),
      tagged_commands(),
      gateway_link_commands(),
      pubsub_commands(),
      script_commands(),
      function_commands(),
  };
}

}  // namespace quorate::commands
