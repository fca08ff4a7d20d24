// Makes a side refuse writes, at its replicas too, so that a failover does not end that. Reads go on.
// The manual and the commands call this the fence.
#pragma once

#include "tools/migrate/side.h"

namespace quorate::migrate {

// Its methods throw std::runtime_error if some server that is up did not do as asked.
class WriteBlock {
 public:
  static std::unique_ptr<WriteBlock> around(const Side& side);
  virtual ~WriteBlock() = default;

  // Finds out whether raise() would work, and changes nothing.
  virtual void check() = 0;
  virtual void raise() = 0;
  // Throws unless all that raise() blocked still refuse writes. A restart can lift a write block that is not
  // kept.
  virtual void confirm() = 0;
  // Takes back what raise() and keep() did, also if that failed. It may be called until it succeeds. It
  // leaves a write block that another run has raised since, for that run's cut-over relies on it (M2).
  virtual void lower() = 0;
  // Makes a raised write block outlast restarts, and says where it could not.
  virtual std::vector<std::string> keep() = 0;
  // Ends a write block that an earlier run has left.
  virtual void remove() = 0;
};

}  // namespace quorate::migrate
