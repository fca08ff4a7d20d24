// A Budget's metrics.
#pragma once

#include <string>

#include "memory/budget.h"

namespace quorate::memory {

// `out` is a net::Exposition.
void add_metrics(const Budget& budget, const std::string& prefix, auto& out) {
  out.add(prefix + "memory_budget_bytes", "All the memory that it may take; 0 for no limit.", budget.total());
  out.add(prefix + "memory_room_bytes", "How much more it can take.",
          std::min(budget.room(), budget.total()));
  out.family(prefix + "memory_part_bytes",
             "What each part takes of the budget, in the process and in the kernel.");
  for (const auto& [name, bytes] : budget.parts()) out.sample("part=\"" + std::string(name) + '"', bytes);
}

}  // namespace quorate::memory
