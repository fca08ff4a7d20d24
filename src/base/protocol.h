// Protocol levels, by which releases agree on what they may send each other. See docs/dev/protocol.md.
#pragma once

#include <string>

namespace quorate {

// Lower levels than the fourth are not spoken, though stored maps may have them. Level 0 stands for the
// releases before there were levels.
using ProtocolLevel = unsigned;
inline constexpr ProtocolLevel kFirstProtocolLevel = 1;   // That of a stored value which gives none.
inline constexpr ProtocolLevel kFourthProtocolLevel = 4;  // Release 0.3.1.
inline constexpr ProtocolLevel kFifthProtocolLevel = 5;   // Release 0.4.0.
inline constexpr ProtocolLevel kLowestProtocolLevel = kFourthProtocolLevel;  // That this program speaks.

ProtocolLevel highest_protocol_level();  // That this program knows.
// The name that all releases share whose highest level is this, such as "0.4".
std::string releases_of(ProtocolLevel highest);

// Why a peer that knows only `peers` is refused where `needed` is in force, and what to do about it.
std::string why_too_old(ProtocolLevel peers, ProtocolLevel needed);
// The same for a running cluster whose level in force is below the lowest.
std::string why_cluster_too_old();

}  // namespace quorate
