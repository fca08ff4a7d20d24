// The arguments that say which node a subcommand talks to, and how it gets in.
#pragma once

#include "cli/subcommand.h"
#include "tools/admin/session.h"

namespace quorate::cli {

void declare_access(Arguments& arguments, client::AccessSettings& settings, const std::string& prefix = "--");

struct Target {
  void declare(Arguments& arguments);  // The first positional argument, and the access options.
  client::Access load_access() const;
  client::Client connect(Duration timeout = 15s) const;
  tools::Session open() const;

  std::string address;
  client::AccessSettings access;
};

// Returns if `assumed` or if the user types yes. Otherwise it throws.
void confirm(const std::string& question, bool assumed);

}  // namespace quorate::cli
