// Compares a key's two sides by what they hold, whatever their encodings.
#pragma once

#include "tools/migrate/source.h"

namespace quorate::migrate {

// Words that go on from "the key", or none if the two agree. What is about to expire is left out, since the
// sides are not read at one moment. So are the counts and times of a stream's pending entries, unless it is
// `with_deliveries`.
std::string difference(const Dump& source, const Dump& target, std::int64_t now_ms, bool with_deliveries);

}  // namespace quorate::migrate
