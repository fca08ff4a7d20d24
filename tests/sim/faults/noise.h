// Ways in which a whole cluster can be busy or noisy, while no machine is sick. None ever ends.
// With a `random` of its own, the noise is the same whatever the nodes do.
#pragma once

#include "sim/world.h"

namespace quorate::sim {

// As at a real peak, with a latency of 3 ms: now and then a machine's queues swell by up to 40 ms.
void swell_now_and_then(World& world, Random& random);
// As measured at a real peak, with a latency of 5 ms: now and then each host is three to ten times slower for
// some hundreds of milliseconds.
void lag_now_and_then(World& world, Random& random);
// All nodes share four cores with busy loops, whose number changes every second or so and reaches 60.
void crowd_now_and_then(World& world, Random& random);
// That part of each process stalls for `shortest` to half a second, with a mean of `gap` between its stalls.
void stall_now_and_then(World& world, Random& random, Process::Part part, Duration shortest, Duration gap);
// As measured beside compilers on every core: most answers are prompt, but a few times a second each data
// thread stalls for up to 25 ms.
void hiccup_now_and_then(World& world, Random& random);

}  // namespace quorate::sim
