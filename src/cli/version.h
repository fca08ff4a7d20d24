// What this program was built from. cmake/commit.cmake writes the definition.
#pragma once

namespace quorate::cli {

extern const char* const kCommit;

}  // namespace quorate::cli
