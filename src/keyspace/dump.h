// One value as a self-contained string, for DUMP and RESTORE. docs/dev/effects.md gives the format.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/allowance.h"
#include "keyspace/keyspace.h"

namespace quorate::keyspace {

// Throws Allowance::Exceeded if the payload does not fit.
// A hash's fields that are due before `live_at` are left out. `between_steps` may give up by throwing.
std::string dump(const Item& item, Allowance allowance = Allowance(), std::optional<UnixMillis> live_at = {},
                 const std::function<void()>& between_steps = {});
// Whether the version and the checksum are right.
bool is_dump(std::string_view payload);
// Replaces the key with the value in a payload that is_dump() accepts. Returns false, having changed nothing,
// if it holds no value that a key may have.
bool restore(Keyspace& keyspace, std::string_view key, std::string_view payload);

}  // namespace quorate::keyspace
