// quorate standby. It prints what it does, and throws std::runtime_error if it cannot.
#pragma once

#include <filesystem>

#include "tools/standby/region.h"

namespace quorate::standby {

// Returns once the standby has caught up. It may be interrupted and run again. A former source's data is
// saved in `folder` first. `confirm` may throw.
void attach(Region& standby, Region& source, const std::filesystem::path& folder,
            const std::function<void(const std::string& question)>& confirm);

}  // namespace quorate::standby
