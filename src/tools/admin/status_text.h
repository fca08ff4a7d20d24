// A cluster's STATUS, laid out for people. Every line of a shard or a rack stands alone, so grep works.
#pragma once

#include <string>

#include "tools/admin/admin.h"

namespace quorate::tools {

// Past a screenful of shards, those that are well are left out unless `all` is set. The verdict comes last.
std::string status_text(const Json& status, bool all);

// Whether one of its problems is.
bool is_critical(const Json& status);

}  // namespace quorate::tools
