// Slot moves that meet other trouble.
#pragma once

#include "sim/stories/story.h"

namespace quorate::sim {

void a_source_hears_of_the_targets_addition_first();
void a_source_waits_long_for_its_drop();

}  // namespace quorate::sim
