// Keeps a migration's target to the migration. For the thread that talks to the user.
#pragma once

#include "tools/migrate/shard_migration.h"

namespace quorate::migrate {

// A Quorate target withholds its slots from other clients. At Redis and Valkey the guard takes the
// other users' right to write, and a write that the migration did not make fails the cut-over.
class TargetGuard {
 public:
  // Before anything is copied. Throws std::runtime_error.
  static std::unique_ptr<TargetGuard> take(Job& job);
  virtual ~TargetGuard() = default;

  // Why the target may hold something that the migration did not put there. Throws client::Error.
  virtual Obstacles inspect() = 0;
  // Opens the target to its clients, once the migration writes no more. Throws std::runtime_error.
  virtual void release() = 0;
};

}  // namespace quorate::migrate
