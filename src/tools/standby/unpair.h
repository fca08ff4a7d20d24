// quorate unpair. It prints what it does, and throws std::runtime_error if it cannot.
#pragma once

#include "tools/standby/region.h"

namespace quorate::standby {

// Makes a source forget its standby, which need not answer. It may be interrupted and run again. `confirm`
// may throw.
void unpair(Region& source, const std::function<void(const std::string& question)>& confirm);

}  // namespace quorate::standby
