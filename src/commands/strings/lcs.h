// LCS: the longest common subsequence of two strings.
#pragma once

#include "commands/call.h"

namespace quorate::commands {

void lcs(Call& call);

}  // namespace quorate::commands
