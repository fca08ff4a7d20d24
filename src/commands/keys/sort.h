// SORT and SORT_RO.
#pragma once

#include "commands/call.h"

namespace quorate::commands {

void sort(Call& call);
// Finds the key of the STORE option.
void sort_destination(Args args, std::vector<int>& indexes);

}  // namespace quorate::commands
