// What a gateway puts before a request so that the request runs at most once, and in its client's order.
// docs/dev/gateway-protocol.md gives the rules for both sides.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/slots.h"

namespace quorate::sessions {

using SessionId = std::uint64_t;
using Sequence = std::uint64_t;
// Milliseconds on the sender's clock. Only their order is used, so a wrong clock cannot repeat a write.
using Stamp = std::uint64_t;

// A request's sequence number is less than this far above its session's floor.
inline constexpr Sequence kMaxUnsettled = 65536;
// No request has this sequence number. In the stream, the "reply" under it is the name of the session's user.
inline constexpr Sequence kOwnerSequence = UINT64_MAX;
// What a shard's answer begins with when it is the request's own reply, and so final.
inline constexpr std::string_view kFinalReply = "*1\r\n";
// The same, if the gateway asked to be told of messages, and the request may have published.
inline constexpr std::string_view kFinalReplyAfterMessages = "~1\r\n";
// The same, and a messaging::Trail that names the messages follows the reply.
inline constexpr std::string_view kFinalReplyWithTrail = "~2\r\n";

struct Tag {
  static constexpr std::size_t kSize = 42;
  static constexpr Slot kFirstShard = 0x8000;
  static constexpr Slot kNoSlot = 0xffff;
  // In place of a slot, for a request with no key. No other shard runs it, since none would know of a repeat.
  static constexpr Slot for_shard(std::uint16_t shard) { return static_cast<Slot>(kFirstShard + shard); }

  SessionId session = 0;
  Sequence sequence = 0;  // 0 for a read, which stores nothing.
  Sequence floor = 0;     // The sender has settled every request of the session below this.
  Sequence after = 0;     // A write of the session that must have run first, or 0.
  Stamp stamp = 0;        // Of the first send.
  Slot slot = kNoSlot;    // By which it was routed.

  // Writes kSize bytes.
  void encode(char* to) const {
    for (const std::uint64_t field : {session, sequence, floor, after, stamp}) {
      store(to, field);
      to += sizeof field;
    }
    store(to, slot);
  }
  std::string encoded() const {
    std::string bytes(kSize, '\0');
    encode(bytes.data());
    return bytes;
  }
  // Reads kSize bytes.
  static Tag decode(const char* from) {
    const auto field = [&](int index) { return load<std::uint64_t>(from + 8 * index); };
    return {field(0), field(1), field(2), field(3), field(4), load<Slot>(from + 40)};
  }

  bool valid() const {
    const bool in_window = sequence == 0 || sequence < floor || sequence - floor < kMaxUnsettled;
    return session != 0 && sequence != kOwnerSequence && in_window &&
           (slot < kSlotCount || slot >= kFirstShard);
  }
};

}  // namespace quorate::sessions
