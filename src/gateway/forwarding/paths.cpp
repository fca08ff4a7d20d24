#include "gateway/forwarding/paths.h"

#include <algorithm>

#include "base/testing.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr Duration kSilence = 100ms;
constexpr unsigned kTendingsForBlocked = 4;
constexpr std::size_t kMostScouts = 10;
constexpr unsigned kLooksAfterReplacement = 20;

// One look could catch a single lost packet. A transfer starts over on a new link, so each replacement makes
// its requests more patient, or a path that often drops out would never let a long one end.
bool is_stalled(const DataLink& link) {
  return link.looks_unacknowledged >= 2 && std::ranges::none_of(link.in_flight, [&](const Request* request) {
           return link.looks_unacknowledged < request->trouble.looks_to_stall;
         });
}

}  // namespace

Paths::Scout::Scout(Paths& paths, const Address& node)
    : paths_(paths),
      node_(node),
      socket_(&paths.dialler_.host.dial(paths.dialler_.first_hop_to(node), *this)) {
  socket_->output().append("PING\r\n");
  socket_->flush();
}

Paths::Scout::~Scout() {
  if (socket_ != nullptr) socket_->drop();
}

// A node with no room for this connection has none for a new link.
std::size_t Paths::Scout::on_input(std::string_view bytes) {
  if (!is_kind_of(resp::reason_of(bytes), resp::Reason::kError)) paths_.answered_.insert(node_);
  return bytes.size();
}

void Paths::tend(Instant now) {
  const bool feels_blocked = ++tendings_ % kTendingsForBlocked == 0;
  std::set<Address> looked_at;
  std::set<Address> troubled;
  for (const auto& each : pool_.links()) {
    DataLink& link = *each;
    if (now < link.heard_at() + kSilence ||
        (link.ready() && (link.in_flight.empty() || now < link.busy_since + kSilence))) {
      link.looks_unacknowledged = 0;
      continue;
    }
    // Of the links that may be silent for long, one stands for all to its node until there is trouble.
    const bool blocked = link.ready() && link.in_flight.front()->command().blocks();
    if (blocked && !is_stalled(link) && !scouts_.contains(link.node()) &&
        !looked_at.insert(link.node()).second)
      continue;
    // It stays stalled until it brings input, since the node's side has backed off too.
    if (!is_stalled(link) || !link.ready())
      link.looks_unacknowledged = link.is_unacknowledged() ? link.looks_unacknowledged + 1 : 0;
    if (is_stalled(link)) {
      troubled.insert(link.node());
      dialler_.note_unreached(link.first_hop());
    }
    if (link.ready() && link.unsent_bytes() == 0 && (!blocked || feels_blocked)) link.feel();
  }
  std::erase_if(scouts_, [&](const auto& entry) { return !troubled.contains(entry.first); });
  if (troubled.empty()) return;
  for (const ShardIndex shard : map_.active()) {
    if (!troubled.contains(map_[shard].primary)) continue;
    std::list<Scout>& scouts = scouts_[map_[shard].primary];
    if (scouts.size() == kMostScouts) scouts.pop_front();
    scouts.emplace_back(*this, map_[shard].primary);
  }
}

void Paths::replace_stalled_links() {
  if (answered_.empty()) return;
  std::vector<DataLink*> stalled;
  for (const auto& link : pool_.links()) {
    if (!answered_.contains(link->node())) continue;
    link->links.backoff = {};
    if (link->ready() ? is_stalled(*link) && !link->in_flight.empty() : link->is_unacknowledged())
      stalled.push_back(link.get());
  }
  for (const Address& node : std::exchange(answered_, {})) scouts_.erase(node);
  for (DataLink* const link : stalled) {
    QUORATE_PROBE("a gateway replaces a stalled link");
    for (Request* const request : link->in_flight) request->trouble.looks_to_stall += kLooksAfterReplacement;
    pool_.drop(*link, "its packets did not get through");
  }
}

}  // namespace quorate::gateway
