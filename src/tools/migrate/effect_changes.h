// Works out what an entry of a Quorate primary's stream changes. docs/dev/effects.md gives the format.
#pragma once

#include "base/entry.h"
#include "tools/migrate/feed.h"

namespace quorate::migrate {

// `offset` is that of the entry's end.
void report_effects(const Entry& entry, std::uint64_t offset, ChangeListener& listener);

}  // namespace quorate::migrate
