// Searches for one order of an object's operations that explains every reply and respects real time.
#pragma once

#include <cstdint>

#include "check/model.h"

namespace quorate::check {

struct SearchOptions {
  Duration clock_error = 0ms;
  std::uint64_t most_steps = 5'000'000;  // A count, so that the verdict does not depend on the machine.
};

struct SearchResult {
  enum class Verdict { kLinearizable, kNotLinearizable, kGaveUp };

  Verdict verdict = Verdict::kLinearizable;
  // Otherwise: where the longest order ends, and the operation that had to come next.
  State state;
  const Operation* stuck = nullptr;
};

// The object starts with no keys. Refused operations must have had no effect.
SearchResult linearize(const Operations& operations, const SearchOptions& options);

}  // namespace quorate::check
