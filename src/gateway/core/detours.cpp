#include "gateway/core/detours.h"

#include <fmt/core.h>

#include <algorithm>

namespace quorate::gateway {
namespace {

constexpr Duration kSearchEvery = 50ms;
// By then the map names the heir of a primary that has failed, so a failover brings no rush of relays.
constexpr Duration kSearchAfter = 1s;
constexpr Duration kHeadStartOfDirectWay = 500ms;
constexpr Duration kTryWayEvery = 1s;

}  // namespace

class Detours::Probe final : public Link {
 public:
  Probe(Dialler& dialler, const Address& node, std::shared_ptr<Login> login, const Address& first_hop)
      : Link(dialler, node, std::move(login), resp::Protocol::kResp2, false, &first_hop) {}

  bool lost = false;
  bool denied = false;
  bool relay_is_full = false;

 private:
  void on_ready() override {}
  void on_reply(std::string_view /*reply*/) override {}
  void on_lost(std::string_view why, bool login_denied) override {
    lost = true;
    denied = login_denied || resp::access_denied(why);  // A relay wants the login too.
    relay_is_full = why.starts_with("ERR ");
  }
};

Detours::Detours(Dialler& dialler, const ShardMap& map, Directory& directory)
    : dialler_(dialler), map_(map), directory_(directory) {}

Detours::~Detours() = default;

bool Detours::is_primary(const Address& node) const {
  return std::ranges::any_of(map_.active(), [&](ShardIndex shard) {
    return map_[shard].primary == node && map_[shard].state == Shard::State::kServing;
  });
}

bool Detours::may_relay(const Address& node) const {
  return directory_.is_in_touch_with(node) && !dialler_.unreached_since.contains(node);
}

void Detours::turn(Instant now) {
  if (now < next_turn_) return;
  next_turn_ = now + kSearchEvery;
  std::erase_if(dialler_.unreached_since, [&](const auto& entry) { return !directory_.lists(entry.first); });
  std::erase_if(dialler_.undialled, [&](const Address& node) { return !directory_.lists(node); });
  for (const auto& [node, since] : dialler_.unreached_since) {
    if (now >= since + kSearchAfter && is_primary(node)) searches_[node];
  }
  for (auto next = searches_.begin(); next != searches_.end();)
    next = search(next->first, next->second, now) ? std::next(next) : searches_.erase(next);
}

bool Detours::search(const Address& node, Search& search, Instant now) {
  const auto unreached = dialler_.unreached_since.find(node);
  const bool blocked = unreached != dialler_.unreached_since.end() && is_primary(node);
  const Instant since = blocked ? unreached->second : now;
  if (dialler_.first_hop_to(node) != node && !(blocked && may_relay(dialler_.first_hop_to(node))))
    take(node, node);
  if (!blocked) return false;
  try_way(search.direct, node, node, now);
  if (now < since + kSearchAfter + kHeadStartOfDirectWay) return true;
  // The relay in use is tried too, since it may fill up or lose its own path to the node.
  const Address in_use = dialler_.first_hop_to(node);
  const bool is_content = in_use != node && search.of_relay_in_use == Outcome::kOpen;
  const Address relay = search.relayed.probe ? search.relayed.probe->first_hop()
                        : is_content         ? in_use
                                             : directory_.some_node();
  if (!may_relay(relay)) return search.relayed = {}, true;
  const Outcome outcome = try_way(search.relayed, node, relay, now);
  if (outcome == Outcome::kOpen && relay != in_use)
    take(node, relay, in_use != node && search.of_relay_in_use == Outcome::kRelayIsFull);
  if (outcome != Outcome::kUnknown && relay == dialler_.first_hop_to(node)) search.of_relay_in_use = outcome;
  return true;
}

Detours::Outcome Detours::try_way(Way& way, const Address& node, const Address& first_hop, Instant now) {
  if (!way.probe && now >= way.next_try) {
    way = {std::make_unique<Probe>(dialler_, node, directory_.login(), first_hop), now + kTryWayEvery};
  } else if (way.probe && way.probe->ready()) {
    return way.probe.reset(), Outcome::kOpen;
  } else if (way.probe && (way.probe->lost || way.probe->slow_to_greet(now) ||
                           (now >= way.next_try && way.probe->is_unacknowledged()))) {
    const std::unique_ptr<Probe> probe = std::move(way.probe);
    if (probe->denied) directory_.note_denial();
    return probe->relay_is_full ? Outcome::kRelayIsFull : Outcome::kClosed;
  }
  return Outcome::kUnknown;
}

// A subscriber's link that still works stays where it is, since to replace it could close the subscriber.
void Detours::take(const Address& node, const Address& first_hop, bool keeps_links) {
  const bool direct = first_hop == node;
  direct ? void(dialler_.detours.erase(node)) : void(dialler_.detours[node] = first_hop);
  dialler_.host.warn(direct ? fmt::format("The detour to the node at {} has ended", node.text())
                            : fmt::format("Cannot reach the primary at {}, and goes through the node at {}",
                                          node.text(), first_hop.text()));
  if (keeps_links) return;
  for (auto next = dialler_.open_links.begin(); next != dialler_.open_links.end();) {
    const auto [number, link] = *next;
    const bool works_directly =
        link->first_hop() == node && link->ready() && dialler_.host.now() < link->heard_at() + kSearchAfter;
    const bool stays =
        works_directly || (dialler_.subscriber_links.contains(number) && may_relay(link->first_hop()));
    if (link->node() == node && link->first_hop() != first_hop && !stays)
      link->fail("it takes another path now");
    next = dialler_.open_links.upper_bound(number);
  }
}

}  // namespace quorate::gateway
