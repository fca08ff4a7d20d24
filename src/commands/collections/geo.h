// The arguments and replies that the geo commands share. The readers reply with an error when they fail.
#pragma once

#include <optional>

#include "commands/call.h"
#include "keyspace/geo/geohash.h"

namespace quorate::commands {

// Reads a longitude and the latitude after it.
std::optional<keyspace::geo::Point> read_point(const Call& call, std::size_t index);
// Returns the unit's length in metres.
std::optional<double> read_unit(const Call& call, std::size_t index);

void write_point(resp::Writer& reply, keyspace::geo::Point point);
void write_distance(resp::Writer& reply, double distance);

}  // namespace quorate::commands
