// The elements that this node holds for gateways' blocked clients. A client may have closed while its gateway
// was stalled, so the node takes nothing for it. The node answers READY, and the gateway sends the command
// again if the client is still there (N11). Until then, or until the offer lapses, those behind it wait.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"

namespace quorate::commands {

// In the order of blocked clients.
using Place = std::uint64_t;

class Offers {
 public:
  // A stalled gateway holds up other consumers for this long.
  static constexpr Duration kLifetime = 200ms;

  // Those who compete for the same elements.
  struct Line {
    std::string key;
    std::string group;  // Of a stream.

    friend auto operator<=>(const Line&, const Line&) = default;
  };

  bool empty() const { return by_place_.empty(); }
  std::size_t count(const Line& line) const;
  bool any_ahead_of(Place place, const Line& line) const;

  // The place must have no offer.
  void make(Place place, Line line, Instant now);
  // Each gives the key of the offer that it has ended, if there was one.
  std::optional<std::string> end(Place place);
  std::optional<std::string> end_lapsed(Instant now);
  Instant next_lapse() const { return lapses_.empty() ? kNever : lapses_.begin()->first; }

 private:
  using Lines = std::map<Line, std::set<Place>>;
  struct Offer {
    Lines::iterator line;
    Instant lapses_at;
  };

  Lines lines_;
  std::map<Place, Offer> by_place_;
  std::set<std::pair<Instant, Place>> lapses_;
};

}  // namespace quorate::commands
