// What a feed's reader and a node say to each other. The reader sends one Request, and then only listens.
#pragma once

#include "base/address.h"
#include "base/time.h"
#include "replication/feed/marks.h"

namespace quorate::feed {

inline constexpr Duration kKeepAlive = 100ms;  // A node sends something at least this often.
// How long every copy keeps its log for a reader that has gone, if its disk has room.
inline constexpr Duration kKeepLogFor = 15min;

// Names a cluster's history. Each `quorate recover` begins another, which may lack committed changes.
using Lineage = Strong<struct LineageTag>;
constexpr Lineage lineage_of(ClusterId cluster, std::uint64_t recoveries) {
  return Lineage(cluster.value + recoveries);
}

// How far a reader has come with some slots. It may be stored.
struct Cursor {
  ClusterId cluster;
  Place place;
  bool departed = false;         // The slots left that shard there.
  Millis time = 0;               // No later entry of that shard gets an earlier time.
  Millis through = 0;            // The reader has every change from before this time.
  std::uint64_t recoveries = 0;  // As in the Routing, when its copy began or `through` last rose (C6).
  std::optional<Doubt> doubt;    // Of all the times in the batch that brought it (C7).

  Lineage lineage() const { return lineage_of(cluster, recoveries); }
  QUORATE_FIELDS(cluster, place, departed, time, through, recoveries, doubt)
  friend bool operator==(const Cursor&, const Cursor&) = default;
};

struct Part {
  SlotSet slots;
  std::optional<Cursor> cursor;  // None asks for a copy.
  // Asks not the slots' owner but this earlier one, which had them until this place.
  std::optional<Place> via;

  QUORATE_FIELDS(slots, cursor, via)
  friend bool operator==(const Part&, const Part&) = default;
};

struct Request {
  ClusterId cluster;  // Zero takes any.
  std::vector<Part> parts;
  std::uint16_t gather_ms = 0;  // Few changes may wait this long for more, up to kKeepAlive.

  QUORATE_FIELDS(cluster, parts, gather_ms)
  // No slot is in two parts, and a part that asks for a copy is alone.
  bool valid() const {
    SlotSet all;
    for (const Part& part : parts) {
      if (part.slots.empty() || !(all & part.slots).empty() || (!part.cursor && parts.size() > 1))
        return false;
      all = all | part.slots;
    }
    return !parts.empty();
  }
};

// The first frame.
struct Greeting {
  ClusterId cluster;
  std::vector<Address> peers;  // Whom to ask if this node fails.

  QUORATE_FIELDS(cluster, peers)
};

// Whole requests that ran in one millisecond. In a copy, the time is zero.
struct Run {
  Millis time = 0;
  std::string entries;

  QUORATE_FIXED_FIELDS(time, entries)
};

// The next entries of these slots, and of the library that serves them. It may be empty.
struct Batch {
  SlotSet slots;
  std::vector<Run> runs;
  // None during a copy, whose entries are worth nothing until a cursor follows. They then give the slots'
  // state at every moment after that cursor's `time`, until the next change. That batch has no runs.
  std::optional<Cursor> cursor;

  QUORATE_FIELDS(slots, runs, cursor)
};

// This node has no more of these slots' changes.
struct Referral {
  Part part;
  std::optional<Address> node;  // None if it knows nobody who can be asked now.

  QUORATE_FIELDS(part, node)
};

// No node has the next changes of these slots, or their copy was cut off. They need a new copy.
struct Loss {
  SlotSet slots;
  std::string why;

  QUORATE_FIELDS(slots, why)
};

using Frame = std::variant<Greeting, Batch, Referral, Loss>;

}  // namespace quorate::feed
