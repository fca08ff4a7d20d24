// The file in which a node notes how far the cluster's time has got. After a restart that tells which of two
// clocks that disagree is behind. It is a hint, so it is not synced, and may be missing or unreadable.
#pragma once

#include <cstdint>
#include <optional>

#include "node/folder.h"

namespace quorate::node {

std::optional<std::int64_t> load_passed_time(const Folder& folder);
void save_passed_time(const Folder& folder, std::int64_t unix_us);

}  // namespace quorate::node
