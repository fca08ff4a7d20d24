// Saves what only a former source has, before it is copied over (B8).
#pragma once

#include <filesystem>

#include "tools/standby/region.h"

namespace quorate::standby {

// That folder, or a new one inside it if an earlier run has used it.
std::filesystem::path unused_folder(const std::filesystem::path& wanted);

// Makes `folder` a backup of the stopped cluster. If its logs reach back to where the other side `parted`,
// the folder also lists the keys that have changed since. Throws std::runtime_error.
void set_aside(const Region& former, const Survey& stopped, const Cursors& parted,
               const std::filesystem::path& folder);
// Saves all of a halted standby's data as a backup.
void set_aside_standby(const Region& standby, const Survey& survey, const std::filesystem::path& folder);

}  // namespace quorate::standby
