// Finds out when the messages that were sent on some links have arrived. A probe follows them on each link,
// and the other end echoes it.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "base/time.h"
#include "node/links/links.h"

namespace quorate::node {

class Receipts {
 public:
  using Wait = std::vector<std::pair<LinkId, std::uint64_t>>;  // The number of a probe on each link.

  // A link that has owed an echo for `patience` is not waited for, so a frozen node costs that time once.
  Receipts(Duration patience, std::function<void(LinkId)> probe)
      : patience_(patience), probe_(std::move(probe)) {}

  // Returns the number of the probe that will follow it.
  std::uint64_t sent(LinkId id) {
    Link& link = links_[id];
    link.unprobed = true;
    return link.echoes + link.owed.size() + 1;
  }
  bool is_echoed(LinkId link, std::uint64_t probe) const {
    const auto found = links_.find(link);
    return found != links_.end() && found->second.echoes >= probe;
  }
  void echoed(LinkId link) {
    const auto found = links_.find(link);
    if (found == links_.end() || found->second.owed.empty()) return;
    found->second.last_echoed = found->second.owed.front();
    found->second.owed.pop_front();
    ++found->second.echoes;
  }
  // Whether a probe that left then or later has been echoed. If none has left, one does.
  bool is_echoed_since(LinkId id, Instant then, Instant now) {
    Link& link = links_[id];
    if (link.last_echoed >= then) return true;
    if (link.owed.empty() || (link.owed.back() < then && now < link.owed.front() + patience_))
      send_probe(id, link, now);
    return false;
  }
  bool is_overdue(LinkId link, Instant now) const {
    const auto found = links_.find(link);
    return found != links_.end() && !found->second.owed.empty() &&
           now >= found->second.owed.front() + patience_;
  }
  bool is_any_overdue(Instant now) const {
    return std::ranges::any_of(links_, [&](const auto& link) { return is_overdue(link.first, now); });
  }
  void forget(LinkId link) { links_.erase(link); }

  // For all that has been sent so far.
  Wait ask(Instant now) {
    Wait wait;
    for (auto& [id, link] : links_) {
      if (is_overdue(id, now)) continue;
      if (link.unprobed) send_probe(id, link, now);
      if (!link.owed.empty()) wait.emplace_back(id, link.echoes + link.owed.size());
    }
    return wait;
  }
  // When the wait ends if no further echo comes. It is over if that is no later than now.
  Instant end_of(const Wait& wait) const {
    Instant end = Instant::min();
    for (const auto& [id, number] : wait) {
      const auto link = links_.find(id);
      if (link != links_.end() && link->second.echoes < number)
        end = std::max(end, link->second.owed.front() + patience_);
    }
    return end;
  }

 private:
  struct Link {
    bool unprobed = false;
    std::uint64_t echoes = 0;
    std::deque<Instant> owed;              // When each unanswered probe was sent.
    Instant last_echoed = Instant::min();  // When that probe was sent.
  };

  void send_probe(LinkId id, Link& link, Instant now) {
    link.unprobed = false;
    link.owed.push_back(now);
    probe_(id);
  }

  const Duration patience_;
  const std::function<void(LinkId)> probe_;
  std::map<LinkId, Link> links_;
};

}  // namespace quorate::node
