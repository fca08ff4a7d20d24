// The bytes of one send of a request, as docs/dev/gateway-protocol.md describes them.
#pragma once

#include "gateway/forwarding/origin.h"
#include "resp/buffer.h"

namespace quorate::gateway {

// The arguments of the write that does nothing.
inline constexpr std::string_view kCancelArguments = "$7\r\nGATEWAY\r\n$6\r\nCANCEL\r\n";

// Whether its GATEWAY EXPECT would say anything, apart from pending cancels.
bool has_expectation(const Request& request);

// For a request that has just become Sent. A blocking command's timeout ends within `longest_block`.
void encode(const Request& request, const ShardMap& map, Instant now, Duration longest_block,
            resp::Buffer& out);

}  // namespace quorate::gateway
