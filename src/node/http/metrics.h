// A node's figures in Prometheus's text format. docs/monitoring.md lists them.
#pragma once

#include <string>

#include "node/figures.h"

namespace quorate::node {

enum class UserNames { kShown, kHidden };  // They are hidden from a reader who has not logged in.

// The number of series does not depend on the size of the cluster.
std::string metrics(const Figures& node, bool out_of_touch, UserNames names);

}  // namespace quorate::node
