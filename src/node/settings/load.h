// Gathers a node's settings: a file, the environment over it, and flags over both.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "node/settings/settings.h"

namespace quorate::node {

inline constexpr std::size_t kShortestSecret = 16;

using Flags = std::vector<std::pair<const Setting*, std::string>>;

// Applies a file's `name value` lines, except those of `outranked` settings. Throws std::runtime_error,
// naming `path` and the line.
void apply_file(Settings& settings, std::string_view text, std::string_view path,
                const std::set<const Setting*>& outranked = {});

// `file` may be empty. Reads the secrets, fills in what follows from other settings, and refuses unsafe
// mixtures. Throws std::runtime_error, naming the source of what is wrong.
Settings load_settings(const std::string& file, const Flags& flags);

}  // namespace quorate::node
