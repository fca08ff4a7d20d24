// A classic message on its way, the lane that carries it, and its place in that lane.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/slots.h"
#include "base/testing.h"

namespace quorate::messaging {

// Every subscriber hears a lane's messages in the same order.
using Lane = std::size_t;
inline constexpr Lane kLanes = 8;
using LaneSet = std::uint8_t;  // A bit for each.
inline constexpr LaneSet kAllLanes = (1 << kLanes) - 1;

constexpr bool has_lane(LaneSet lanes, Lane lane) { return (lanes >> lane & 1) != 0; }

// All messages take one lane, since nothing orders two (P8).
inline constexpr Lane kCommonLane = 0;
// Protocol level 4 gives each channel one of the eight instead.
enum class Spread : std::uint8_t { kByChannel, kCommon };

inline Lane lane_of(Spread spread, std::string_view channel) {
  return spread == Spread::kCommon && !QUORATE_BROKEN("P8_one_lane") ? kCommonLane
                                                                     : key_slot(channel) % kLanes;
}
inline LaneSet lanes_of(Spread spread, std::string_view name, bool pattern) {
  const bool in_all = pattern && (spread == Spread::kByChannel || QUORATE_BROKEN("P8_one_lane"));
  return in_all ? kAllLanes : static_cast<LaneSet>(1 << lane_of(spread, name));
}
// The primary that serves this slot is the lane's hub.
constexpr Slot slot_of_hub(Lane lane) { return static_cast<Slot>(lane * kSlotCount / kLanes); }
inline constexpr Slot kHubSlot = slot_of_hub(kCommonLane);

// Names an entry of a lane's log. The default comes before the first.
struct Place {
  Epoch epoch;  // In which the hub that appended the entry began to serve the lane.
  std::uint64_t number = 0;

  QUORATE_FIXED_FIELDS(epoch, number)
  friend auto operator<=>(const Place&, const Place&) = default;
};

// Names one run of a node's listener, or of a gateway's. It is random, and none at protocol level 4.
using ListenerId = Strong<struct MessageListenerTag>;

// A request's place among those of a gateway's client.
struct Turn {
  bool may_overtake() const { return number % 2 == 1; }

  std::uint64_t publisher = 0;  // 0 for any other client.
  std::uint64_t number = 0;  // Twice that place, plus 1 once the client has published on more than one link.

  QUORATE_FIXED_FIELDS(publisher, number)
};

// By this a hub knows a message that is sent again.
struct PostId {
  std::uint64_t origin = 0;  // Random. An origin's messages are all in one lane.
  std::uint64_t number = 0;  // Counts from 1.

  QUORATE_FIXED_FIELDS(origin, number)
  friend auto operator<=>(const PostId&, const PostId&) = default;
};

// Queues and logs hold it encoded.
struct Post {
  enum class Kind : std::uint8_t {
    kPlain,     // Its client waits for the hub.
    kKept,      // Its own shard keeps it until the hub has it, and no number of its origin may be skipped.
    kLoss,      // It stands for messages of any of the lane's channels that will never come.
    kKeptLoss,  // The same, for those that a shard had no room to keep. It is kept in their stead.
  };

  PostId id;
  Kind kind = Kind::kPlain;
  std::string_view channel;
  std::string_view text;
  Turn turn;
  // The first kept message of an origin names the last that its node published in an earlier tenure, unless a
  // hub is known to have that. A connection may have outlasted the tenure.
  PostId follows;
  std::vector<PostId> after;  // From the Trail of a gateway's client. A hub must have these first too.
  Spread spread = Spread::kByChannel;

  Lane lane() const { return lane_of(spread, channel); }
  bool is_loss() const { return kind == Kind::kLoss || kind == Kind::kKeptLoss; }
  // The message that a hub must have first. Its number is 0 if there is none.
  PostId predecessor() const {
    return kind != Kind::kKept && kind != Kind::kKeptLoss ? PostId()
           : id.number > 1                                ? PostId{id.origin, id.number - 1}
                                                          : follows;
  }
  QUORATE_FIELDS(id, kind, channel, text, turn, follows, after, spread)
};

// For bytes that have been decoded once before. The result points into them.
inline Post read_post(std::string_view bytes) { return decoded<Post>(bytes).value(); }

}  // namespace quorate::messaging
