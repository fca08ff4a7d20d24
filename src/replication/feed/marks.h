// Marks: entries that change no data. They tell a feed when the others ran and where slots came from, and
// give a logger whole keys. Being in the stream, they outlast whatever the stream does.
// docs/dev/design-feed.md and design-loggers.md have the rules.
#pragma once

#include <algorithm>
#include <deque>
#include <variant>

#include "base/entry.h"

namespace quorate::feed {

using Millis = std::int64_t;  // The cluster's time, since 1970.
// In place of a time, while nothing has checked the primary's clock.
inline constexpr Millis kUndated = -1;

// A place between two requests in a shard's stream.
struct Place {
  ShardId shard;
  Position position;

  QUORATE_FIXED_FIELDS(shard, position)
  friend bool operator==(const Place&, const Place&) = default;
};

// How far the cluster's true time may lie from a primary's reading of it, in milliseconds.
struct Doubt {
  std::uint32_t later = 0;
  std::uint32_t earlier = 0;

  Doubt joined(Doubt other) const { return {std::max(later, other.later), std::max(earlier, other.earlier)}; }
  QUORATE_FIXED_FIELDS(later, earlier)
  friend bool operator==(const Doubt&, const Doubt&) = default;
};

// The entries up to the next such mark ran in this millisecond.
struct TimeMark {
  Millis time = 0;
  bool followed = false;       // A feed has been read lately, so every copy keeps its recent log.
  std::optional<Doubt> doubt;  // From protocol level 5, once the primary has measured it.

  QUORATE_FIELDS(time, followed, doubt)
};

// From here on, the entries of these slots are no client's: they purge the slots, or bring them in.
struct Departure {
  SlotSet slots;

  QUORATE_FIELDS(slots)
};

// Here these slots hold what the move's source had at `source`. The move may yet be abandoned.
struct Arrival {
  SlotSet slots;
  Place source;
  Millis time = 0;
  std::string_view library;  // Entries that replace a library slot with this shard's.

  QUORATE_FIELDS(slots, source, time, library)
};

// The entries from `since` on change these keys in part, so they are of no use without an image (L8).
struct Owed {
  Offset since;
  std::string names;   // As in KeyImages.
  bool opens = false;  // It is a primary's first, and names all that is owed.
  SlotSet skipped;     // These slots get no images.

  QUORATE_FIELDS(since, names, opens, skipped)
};

// Entries that describe the owed keys, for a reader that lacks their earlier values.
struct Image {
  std::string_view entries;
  bool last = false;  // Nothing is owed after it.

  QUORATE_FIELDS(entries, last)
};

using Mark = std::variant<TimeMark, Departure, Arrival, Owed, Image>;

void append_mark(std::string& entries, const Mark& mark);
// None for another entry, or a later release's mark. It points into the entry.
std::optional<Mark> mark_in(const Entry& entry);

// What a copy remembers of the marks that it has applied. It forgets only the oldest.
class MarkIndex {
 public:
  struct Landing {
    Offset at;  // Of the Arrival.
    SlotSet slots;
    Place source;
  };

  void note(const Mark& mark, Offset at);
  void cut(Offset end);

  bool followed() const { return followed_; }
  const std::deque<Landing>& landings() const { return landings_; }  // Oldest first.
  // All that an unfinished image is to describe, unless the copy has missed its first mark.
  const std::optional<Owed>& owed() const { return owed_; }

 private:
  bool followed_ = false;
  std::deque<Landing> landings_;
  std::optional<Owed> owed_;
};

}  // namespace quorate::feed
