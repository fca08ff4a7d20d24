// How much memory keys hold, for plans that move or replace them.
#pragma once

#include "keyspace/keyspace.h"

namespace quorate::keyspace {

// What MEMORY USAGE says.
std::size_t estimate_bytes(const Item& item);

}  // namespace quorate::keyspace
