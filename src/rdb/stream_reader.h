// Reads a stream's entries and groups.
#pragma once

#include "rdb/format.h"
#include "rdb/input.h"

namespace quorate::rdb {

// Each type of stream has all that the earlier ones have.
void read_stream(Input& in, Type type);

}  // namespace quorate::rdb
