// What a command tells subscribers. The server sends it once the writes before it could be acknowledged.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/slots.h"
#include "base/time.h"
#include "messaging/host.h"

namespace quorate::commands {

using messaging::kAllLanes;
using messaging::slot_of_hub;
using messaging::Turn;
using Lanes = messaging::LaneSet;
inline constexpr std::size_t kMessageLanes = messaging::kLanes;
using Places = std::array<messaging::Place, kMessageLanes>;

// Tells one PUBLISH from another wherever it arrives, for gateways, which move subscribers from node to node.
// One origin's messages reach every node in order if their channels are in the same lane.
struct MessageId {
  // The origin is even, and stands for a lane and its hub's epoch.
  static MessageId at(messaging::Place place, messaging::Lane lane, Turn turn) {
    return {(place.epoch.value * kMessageLanes + lane) * 2, place.number, turn};
  }
  bool has_place() const { return origin != 0 && origin % 2 == 0; }
  messaging::Place place() const { return {Epoch(origin / 2 / kMessageLanes), number}; }

  // It is 1 at a node that is in no cluster, and 0 for a notification or a shard channel's message.
  std::uint64_t origin = 0;
  std::uint64_t number = 0;  // Rises with each.
  Turn turn;
};

// The last element of a classic message on a gateway's link.
struct Trailer {
  MessageId id;
  std::uint64_t age_micros = 0;  // At least.
};

// By then every gateway that is in touch has moved its subscribers to a slot's new owner.
inline constexpr Duration kTimeToFollow = 5s;

inline constexpr std::size_t kMaxPublishedBytes = 64 << 20;  // By one request.

// Whether a PUBLISH is a request of its own, or runs inside a script or transaction.
enum class Publishing : std::uint8_t { kDirect, kForGateway, kInside };

// The subscribers that a gateway has found on the hub's roster.
struct ChannelCount {
  static constexpr std::int64_t kUnknown = -1;  // The hub is out of reach.

  std::string channel;
  std::int64_t subscribers = kUnknown;
  QUORATE_FIELDS(channel, subscribers)
};

struct User;

// Tells clients to drop keys from their caches.
struct Invalidation {
  // A gateway's client that tracks with NOLOOP. Only the links of its own user are told its number.
  struct Writer {
    std::uint64_t number = 0;
    const User* user = nullptr;  // It is only compared.
  };

  std::vector<std::string> keys;       // None stands for all.
  std::vector<std::uint64_t> readers;  // The clients' ids.
  Writer writer;
};

struct Message {
  enum class Reach : std::uint8_t {
    kCluster,  // A channel's subscribers on every node.
    kNode,     // Those on this node.
    kShard,    // A shard channel's subscribers.
    kCaches,   // The readers that its invalidations name.
  };

  Reach reach;
  std::string channel;
  std::string text;
  Instant made_at{};
  Turn turn;
  // The messages that it must follow, if its gateway has sent a trail. Its reply then names it.
  std::optional<messaging::Trail> after;
  // Host::route gives a classic message one of these. Either its shard keeps it, or its reply waits for its
  // hub.
  messaging::Ledger::Arrival kept = 0;
  messaging::Ticket ticket;
  bool dropped = false;  // Too much waits for its hub, so its ticket fails.
  std::vector<Invalidation> invalidations;

  std::size_t bytes() const {
    std::size_t total = sizeof *this + channel.size() + text.size();
    for (const Invalidation& each : invalidations) {
      total += sizeof each + each.readers.size() * sizeof(std::uint64_t);
      for (const std::string& key : each.keys) total += sizeof(std::string) + key.size();
    }
    return total;
  }
};

}  // namespace quorate::commands
