// Runs a migration, and tells the user how it goes.
#pragma once

#include "tools/migrate/shard_migration.h"

namespace quorate::migrate {

// Returns if the two sides hold the same, and otherwise throws std::runtime_error. In Mode::kFollow it runs
// until a signal has brought the cut-over.
void run(Job& job);

}  // namespace quorate::migrate
