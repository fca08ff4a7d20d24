// Reads and writes which commands the users of a Redis or Valkey server may run.
#pragma once

#include "tools/migrate/side.h"

namespace quorate::migrate {

using Rights = std::vector<std::string>;  // A user's rules about commands, and then its selectors.
using UserRights = std::map<std::string, Rights>;

// Each of these that takes a server throws client::Error.
UserRights users_at(client::Client& server);
// Every rule of the connection's own user, with those about keys and passwords.
Rights rules_of_caller(client::Client& server);
Command setting(const std::string& user, const Rights& rights);
// Redis 7.0 lists single commands in a changing order. Their order against categories decides what they mean.
Rights in_fixed_order(Rights rights);

}  // namespace quorate::migrate
