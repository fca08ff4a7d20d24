// Turns items into values that Redis's payloads can hold, and back.
#pragma once

#include "base/allowance.h"
#include "keyspace/keyspace.h"
#include "rdb/value.h"

namespace quorate::keyspace {

// The key must exist. The result lasts until it is changed. Throws Allowance::Exceeded unless there is room
// for the result and for a payload made from it.
rdb::Value export_value(Keyspace& keyspace, std::string_view key, Allowance allowance = Allowance());
// Replaces the key, and leaves it no deadline. Throws rdb::Unsupported, having changed nothing.
void import_value(Keyspace& keyspace, std::string_view key, const rdb::Value& value);

}  // namespace quorate::keyspace
