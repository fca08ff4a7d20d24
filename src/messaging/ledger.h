// The messages that every copy of a shard holds: the logs of the lanes whose hub it is (P1), with their
// rosters (P9), and the messages of its own writes that no hub is known to have (P3). It belongs to the
// shard's data, and changes only by entries of the shard's stream, so it follows its slots through failovers,
// moves and restarts.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <functional>
#include <string>
#include <variant>

#include "messaging/audience.h"
#include "messaging/trail.h"

namespace quorate::messaging {

// The last message of an origin that a lane's log has had.
struct Latest {
  PostId id;
  std::uint64_t at = 0;  // The number of its place.
  QUORATE_FIXED_FIELDS(id, at)
};

// These are a file format. All but Keep and Forget belong to the slot of a lane's hub.
namespace change {
struct Append {
  Epoch epoch;
  std::string_view post;
  QUORATE_FIELDS(epoch, post)
};
struct Trim {
  std::uint64_t through = 0;
  QUORATE_FIELDS(through)
};
// Empties the log and its roster. A snapshot begins a lane with it.
struct Restart {
  Place start;
  std::vector<Latest> origins;
  QUORATE_FIELDS(start, origins)
};
struct Keep {
  std::string_view post;
  QUORATE_FIELDS(post)
};
struct Forget {
  PostId id;
  QUORATE_FIELDS(id)
};
struct Count {
  ListenerId listener;
  std::string_view name;
  bool pattern = false;
  std::uint64_t subscribers = 0;
  QUORATE_FIELDS(listener, name, pattern, subscribers)
};
struct Strike {
  ListenerId listener;
  QUORATE_FIELDS(listener)
};
}  // namespace change
using Change = std::variant<change::Append, change::Trim, change::Restart, change::Keep, change::Forget,
                            change::Count, change::Strike>;

// The subscribers of the whole cluster, by which a gateway's PUBLISH counts.
using Roster = Audience<ListenerId>;

class LaneLog {
 public:
  // It holds the entries after start(), up to end().
  Place start() const { return start_; }
  Place end() const { return place_of(start_.number + entries_.size()); }
  Place place_of(std::uint64_t number) const {
    return number == start_.number ? start_ : Place{entry(number).epoch, number};
  }
  bool reaches(Place place) const {
    return place.number >= start_.number && place.number <= end().number && place_of(place.number) == place;
  }
  std::string_view post(std::uint64_t number) const { return entry(number).post; }
  std::size_t bytes_of(std::uint64_t number) const { return sizeof(Entry) + post(number).size(); }
  std::size_t bytes() const { return bytes_; }
  // The number of the origin's last message, or 0. Only the origins that were last heard of are remembered.
  std::uint64_t latest_of(std::uint64_t origin) const;
  std::size_t origins() const { return origins_.size(); }
  const Roster& roster() const { return roster_; }
  bool is_blank() const { return end() == Place() && roster_.names().empty(); }

 private:
  friend class Ledger;
  struct Entry {
    Epoch epoch;
    std::string post;
  };

  const Entry& entry(std::uint64_t number) const { return entries_.at(number - start_.number - 1); }
  void append(const change::Append& entry, PostId id);
  void trim(std::uint64_t through);

  Place start_;
  std::deque<Entry> entries_;
  std::size_t bytes_ = 0;
  absl::btree_map<std::uint64_t, Latest> origins_;
  Roster roster_;
};

class Ledger {
 public:
  struct Kept {
    Slot slot;
    std::string post;
  };
  using Arrival = std::uint64_t;  // Counts this copy's kept messages from 1, and differs between copies.
  using Record = std::function<void(Slot, const Change&)>;

  // False if it is malformed. Every change is harmless on a ledger that lacks the earlier ones.
  bool apply(Slot slot, const Change& change);
  void clear();
  // Gives the changes that make another ledger equal to this one in these slots.
  void describe(const SlotSet& slots, const Record& record) const;
  // Gives the changes that empty these slots.
  void describe_drop(const SlotSet& slots, const Record& record) const;

  const LaneLog& log(Lane lane) const { return logs_[lane]; }
  const absl::btree_map<Arrival, Kept>& kept() const { return kept_; }
  const Kept* find(PostId id) const;
  Arrival last_arrival() const { return last_arrival_; }
  // Adds a message that has just been kept to the trail of its request's reply.
  void name_in(Trail& reply, Arrival arrival) const;
  // For a reply that is given again. Its request's messages are among these, or else a hub has them.
  Trail trail_of_all() const;

 private:
  void forget(PostId id);

  std::array<LaneLog, kLanes> logs_;
  absl::btree_map<Arrival, Kept> kept_;
  absl::btree_map<PostId, Arrival> arrivals_;
  Arrival last_arrival_ = 0;
};

}  // namespace quorate::messaging
