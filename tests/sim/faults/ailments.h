// Ways in which a machine can work, but badly.
#pragma once

#include <span>

#include "sim/world.h"

namespace quorate::sim {

struct Ailment {
  const char* name;
  // Returns the cure.
  std::function<Task(World&, const Nodes&)> inflict;
};

std::span<const Ailment> ailments();
const Ailment& ailment(std::string_view name);

}  // namespace quorate::sim
