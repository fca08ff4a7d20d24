// Ways to spoil the folder of a node that is not running.
#pragma once

#include <filesystem>
#include <string>

#include "base/random.h"

namespace quorate::drill {

// Copies the folder aside, as a careless backup would: the node may be changing it.
void back_up(const std::filesystem::path& folder);
void restore_backup(const std::filesystem::path& folder);
// The folder itself stays, since a disk may be mounted there.
void empty_out(const std::filesystem::path& folder);

// Flips a bit in one of the files, or cuts its end off. Returns what it did.
std::string corrupt(const std::filesystem::path& folder, Random& random);

}  // namespace quorate::drill
