// Protocol levels, by which releases agree on what they may send each other. See docs/dev/protocol.md.
#pragma once

#include <string>

namespace quorate {

// Level 0 stands for the releases before there were levels, with which no later one can talk.
using ProtocolLevel = unsigned;
inline constexpr ProtocolLevel kFirstProtocolLevel = 1;  // Stored maps may have it, but it is not spoken.
inline constexpr ProtocolLevel kSecondProtocolLevel = 2;
inline constexpr ProtocolLevel kThirdProtocolLevel = 3;
inline constexpr ProtocolLevel kFourthProtocolLevel = 4;  // Release 0.3.1.
inline constexpr ProtocolLevel kFifthProtocolLevel = 5;   // Release 0.4.0.

ProtocolLevel highest_protocol_level();  // That this program knows.

// Why a peer that knows only `peers` is refused where `needed` is in force, and what to do about it.
std::string why_too_old(ProtocolLevel peers, ProtocolLevel needed);

}  // namespace quorate
