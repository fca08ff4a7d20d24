// The forwarder's timers that are not options. No promise depends on them.
#pragma once

#include "base/time.h"

namespace quorate::gateway {

inline constexpr Duration kRetryEvery = 20ms;
inline constexpr Duration kTendForwardingEvery = 100ms;
// While a shard is past hope, a request is sent to it this often, and the others are refused unsent.
inline constexpr Duration kProbeEvery = 100ms;
inline constexpr Duration kPatienceAfterEndOfInput = 250ms;
// After that, a healthy node still has this long to greet a link, or to answer what need not block.
inline constexpr Duration kLastChance = 1s;
// A node has this long to answer at a firm timeout, so that its link can be used again.
inline constexpr Duration kGraceAfterFirmTimeout = 50ms;
// A link that owes a reply and is silent makes the gateway fetch the map. It is closed after the hold time,
// or much sooner if the shard is said not to be serving.
inline constexpr Duration kSuspiciousSilence = 200ms;
inline constexpr Duration kSilenceOfSickShard = 1s;
// While a busy node is this far behind a shared link, new requests stay in the gateway.
inline constexpr Duration kLongestQueue = 1s;
inline constexpr Duration kUsualHastyWait = 200ms;  // None is shorter.

}  // namespace quorate::gateway
