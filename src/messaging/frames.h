// What a node or gateway and a hub say to each other about one lane. Each skips a frame that it does not
// know.
#pragma once

#include <variant>

#include "base/address.h"
#include "base/time.h"
#include "messaging/post.h"

namespace quorate::messaging {

// A node numbers what it sends, so that it can tell an answer from one to an earlier attempt.
using Serial = std::uint64_t;

// Where a lane's hub is, and the epoch of its shard. A hub with no port is unknown.
struct HubAddress {
  Address address;
  Epoch epoch;
  QUORATE_FIELDS(address, epoch)
};

namespace frame {

// ---- From a publisher ----

struct Offer {
  Serial serial = 0;
  bool first = false;  // It is the oldest that the publisher has. A hub begins with such a one.
  std::uint64_t age_micros = 0;
  std::string_view post;
  QUORATE_FIELDS(serial, first, age_micros, post)
};

// ---- To a publisher ----

// Every copy of the hub's shard has the offers up to this one.
struct Taken {
  Serial serial = 0;
  QUORATE_FIELDS(serial)
};
// This node is no hub.
struct Declined {
  HubAddress hub;  // As this node's map has it.
  QUORATE_FIELDS(hub)
};

// ---- From a listener ----

struct Want {
  std::string_view name;
  bool pattern = false;
  std::uint64_t subscribers = 0;  // With none, it is no longer wanted.
  Serial serial = 0;              // If it asks for Noted.
  Serial change = 0;              // If it asks for Counted.
  QUORATE_FIELDS(name, pattern, subscribers, serial, change)
};
// It asks for a heartbeat, which the hub sends after a round.
struct Ask {
  Serial serial = 0;
  std::optional<ShardId> leads;  // At level 4, a gateway's PUBLISH counts the subscribers at primaries.
  QUORATE_FIELDS(serial, leads)
};
// It replaces all that the listener has said on this link.
struct Listen {
  Ask ask;
  std::optional<Place> from;
  std::vector<Want> wants;
  ListenerId listener;
  bool counted = false;  // Its subscribers rely on the roster.
  QUORATE_FIELDS(ask, from, wants, listener, counted)
};
struct Leave {};

// ---- To a listener ----

// The hub sends every message after `from` for the wants up to this one.
struct Noted {
  Serial serial = 0;
  Place from;
  QUORATE_FIELDS(serial, from)
};
// It answers Listen. The hub starts where the listener has asked if its log reaches there, and else at its
// end.
struct Started {
  Serial listen = 0;
  Noted noted;
  QUORATE_FIELDS(listen, noted)
};
struct Delivery {
  Place place;
  std::uint64_t age_micros = 0;
  std::string_view post;
  QUORATE_FIELDS(place, age_micros, post)
};
// The hub has sent all that is wanted up to this place.
struct Heartbeat {
  Serial answers = 0;  // An Ask, or none.
  Place place;
  QUORATE_FIELDS(answers, place)
};
// This node is no hub, or the link is too full. It sends nothing more until the next Listen.
struct Dismissed {
  HubAddress hub;
  QUORATE_FIELDS(hub)
};
// Every copy of the hub's shard has the listener's numbers of subscribers, up to this Want or Listen.
struct Counted {
  Serial change = 0;
  QUORATE_FIELDS(change)
};
// The login of a gateway's link may not listen to this name, or the link has too many.
struct Refused {
  std::string_view name;
  bool pattern = false;
  std::string_view error;
  QUORATE_FIELDS(name, pattern, error)
};

}  // namespace frame

struct Frame {
  using Body = std::variant<frame::Offer, frame::Taken, frame::Declined, frame::Want, frame::Ask,
                            frame::Listen, frame::Leave, frame::Noted, frame::Started, frame::Delivery,
                            frame::Heartbeat, frame::Dismissed, frame::Counted, frame::Refused>;

  Lane lane = 0;
  Body body;

  bool valid() const { return lane < kLanes; }
  QUORATE_FIELDS(lane, body)
};

// An age may be too small, which only gives a message to a subscriber who came just after it. So it allows
// for clocks that run at different speeds.
inline std::uint64_t age_of(Instant made_at, Instant now) {
  return now > made_at ? (now - made_at).count() / 64 * 63 : 0;
}

}  // namespace quorate::messaging
