// For tests of a value by itself, whose effects nobody reads.
#pragma once

#include <string>

#include "keyspace/effects.h"

namespace quorate::keyspace {

class ScratchRecorder {
 public:
  operator Recorder() { return {writer_, 0, "key"}; }  // NOLINT(google-explicit-constructor)

 private:
  std::string effects_;
  EntryWriter writer_{effects_};
};

}  // namespace quorate::keyspace
