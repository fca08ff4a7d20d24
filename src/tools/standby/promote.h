// quorate promote. It prints what it does, and throws std::runtime_error if it cannot.
#pragma once

#include "tools/standby/region.h"

namespace quorate::standby {

// `confirm_force` is asked before a promotion without the other side, and may throw. If it is null, there is
// no such promotion.
void promote(Region& target, const client::Access& other_access,
             const std::function<void(const std::string& question)>& confirm_force);

}  // namespace quorate::standby
