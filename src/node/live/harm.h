// Whether a change of settings would lower a limit below its use.
#pragma once

#include <string>

#include "node/figures.h"

namespace quorate::node {

// Why this node would at once refuse or close clients under `trial`, in words that follow its name, or "".
std::string harm_of(const Settings& trial, const Figures& node);

}  // namespace quorate::node
