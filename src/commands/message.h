// What a command tells subscribers. The server sends it once the writes before it could be acknowledged.
#pragma once

#include <cstdint>
#include <string>

#include "base/slots.h"
#include "base/time.h"

namespace quorate::commands {

// A request's place among those of a gateway's client.
struct Turn {
  bool may_overtake() const { return number % 2 == 1; }

  std::uint64_t publisher = 0;  // 0 for any other client.
  std::uint64_t number = 0;  // Twice that place, plus 1 once the client has published on more than one link.
};

// Tells one PUBLISH from another wherever it arrives, for gateways, which move subscribers from node to node.
struct MessageId {
  std::uint64_t origin = 0;  // The run of the node where it was published, or 0 if it goes to no other node.
  std::uint64_t number = 0;  // Rises with each.
  Turn turn;
};

// One origin's messages reach every node in order if their channels are in the same lane.
inline constexpr std::size_t kMessageLanes = 8;
inline std::size_t lane_of(std::string_view channel) { return key_slot(channel) % kMessageLanes; }
using Lanes = std::uint8_t;  // A bit for each.
inline constexpr Lanes kAllLanes = (1 << kMessageLanes) - 1;
// The primary that serves this slot is the lane's hub.
inline Slot slot_of_hub(std::size_t lane) { return lane * kSlotCount / kMessageLanes; }

// By then every gateway that is in touch has moved its subscribers to a slot's new owner.
inline constexpr Duration kTimeToFollow = 5s;

inline constexpr std::size_t kMaxPublishedBytes = 64 << 20;  // By one request.

struct Message {
  enum class Reach : std::uint8_t {
    kCluster,  // A channel's subscribers on every node.
    kNode,     // Those on this node.
    kShard,    // A shard channel's subscribers.
  };

  Reach reach;
  std::string channel;
  std::string text;
  Instant made_at{};
  Turn turn;

  std::size_t bytes() const { return sizeof *this + channel.size() + text.size(); }
};

}  // namespace quorate::commands
