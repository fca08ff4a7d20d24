// Carries a shard's libraries of functions.
#pragma once

#include "tools/migrate/progress.h"
#include "tools/migrate/target.h"

namespace quorate::migrate {

using Libraries = std::map<std::string, std::string>;  // Their code, by name.

Libraries libraries_of(client::Client& primary);

class FunctionCopier {
 public:
  explicit FunctionCopier(Findings& findings) : findings_(findings) {}

  // Gives the source's libraries to every shard of the target, and removes those that the source no longer
  // has.
  void copy(Source& source, Target& target);

 private:
  Findings& findings_;
  Libraries copied_;
};

}  // namespace quorate::migrate
