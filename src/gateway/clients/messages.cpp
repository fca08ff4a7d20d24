// How a subscriber makes one stream of the classic messages that its feeds bring, with no repeat and no gap.
// Every node has a lane's messages in the same order, each with its place. A feed joins a lane once the
// client has got as far as the feed's start, and from then on its messages and its node's places advance the
// client's.
#include <algorithm>

#include "base/testing.h"
#include "gateway/clients/feed.h"

namespace quorate::gateway {
namespace {

using messaging::Lane;

constexpr std::size_t kMaxHeldBytes = 8 << 20;
constexpr Duration kLongestHold = 6s;
constexpr int kQuickAnswers = 8;  // A node is then asked less and less often.

commands::Trailer take_trailer(std::string_view& elements, std::int64_t count) {
  std::string_view left = elements;
  resp::Token token;
  while (--count > 0) resp::read_token(left, token);
  elements.remove_suffix(left.size());
  resp::read_token(left, token);
  commands::Trailer trailer;
  token.text.copy(reinterpret_cast<char*>(&trailer), sizeof trailer);
  return trailer;
}

}  // namespace

bool Subscriber::Entry::has_whole_feed() const {
  return std::ranges::any_of(feeds, [&](const auto& placed) { return placed.second.is_whole(lanes); });
}

void Subscriber::take_message(Entry& entry, Feed& feed, std::string_view channel, std::int64_t count,
                              std::string_view elements) {
  const auto placed = entry.feeds.find(&feed);
  if (placed == entry.feeds.end() || !placed->second.confirmed) return;
  Placement& placement = placed->second;
  const auto [id, age_micros] = take_trailer(elements, count);
  const Instant now = dialler_.host.now();
  const Message message{id, dialler_.real_time() - Duration(age_micros),
                        messaging::lane_of(messaging::Spread::kByChannel, channel), count - 1,
                        std::hash<std::string_view>()(channel)};
  if (messaging::has_lane(placement.joined, message.lane) || QUORATE_BROKEN("P2_feed_joins")) {
    deliver(entry, message, elements);
  } else {
    std::optional<messaging::Place>& start = placement.start[message.lane];
    start = std::min(start.value_or(id.place()), id.place());
    placement.held.push_back({message, std::string(elements), now});
    held_bytes_ += elements.size() + kOverhead;
    if (held_bytes_ > kMaxHeldBytes) user_.on_subscription_broken();
    due_ = std::min(due_, now + kLongestHold);
  }
  join_feeds(entry);
}

// A new feed is asked where it has started, and then the whole ones how far they have got.
void Subscriber::locate_feeds(const Key& key, Entry& entry) {
  if (!is_everywhere(key)) return;
  const bool joining = std::ranges::any_of(entry.feeds, [&](const auto& placed) {
    return !placed.second.is_whole(entry.lanes) && placed.second.located &&
           std::ranges::any_of(placed.second.start, [](const auto& start) { return start.has_value(); });
  });
  for (auto& [feed, placement] : entry.feeds) {
    const bool wanted = !placement.located || (joining && placement.is_whole(entry.lanes));
    if (wanted && placement.confirmed && feed->ready() && !std::exchange(placement.asking, true))
      feed->ask_for_places(key);
  }
  if (joining) retry_soon();
}

// The answer comes behind all of the node's messages up to those places.
void Subscriber::take_places(const Key& key, Entry& entry, Placement& placement, std::string_view places) {
  if (!std::exchange(placement.asking, false)) return;
  placement.located = true;
  if (places.size() != sizeof(commands::Places)) return;
  const auto reached = load<commands::Places>(places.data());
  for (Lane lane = 0; lane < reached.size(); ++lane) {
    // A client that still waits for its confirmation is owed nothing.
    if (entry.awaited || messaging::has_lane(placement.joined, lane))
      entry.heard[lane].advance(reached[lane]);
    placement.start[lane] = std::min(placement.start[lane].value_or(reached[lane]), reached[lane]);
  }
  join_feeds(entry);
  if (++placement.answers < kQuickAnswers) locate_feeds(key, entry);
}

// What one feed has held may take the client as far as another's start.
void Subscriber::join_feeds(Entry& entry) {
  for (bool moved = true; std::exchange(moved, false);) {
    for (auto& [feed, placement] : entry.feeds) {
      if (placement.is_whole(entry.lanes)) continue;
      const commands::Lanes before = placement.joined;
      for (Lane lane = 0; lane < entry.heard.size(); ++lane) {
        const std::optional<messaging::Place>& start = placement.start[lane];
        if (start && (entry.heard[lane].joint_with(*start) != messaging::GapDetector::Joint::kGap ||
                      QUORATE_BROKEN("P2_feed_gap")))
          placement.joined |= 1 << lane;
      }
      if (placement.joined == before) continue;
      moved = true;
      std::erase_if(placement.held, [&, joined = placement.joined](const Held& held) {
        if (!messaging::has_lane(joined, held.message.lane)) return false;
        held_bytes_ -= held.elements.size() + kOverhead;
        return deliver(entry, held.message, held.elements), true;
      });
    }
  }
}

void Subscriber::discard_held(Placement& gone) {
  for (const Held& held : std::exchange(gone.held, {})) held_bytes_ -= held.elements.size() + kOverhead;
}

void Subscriber::close_if_held_too_long(const Entry& entry, Instant now) {
  for (const auto& [feed, placement] : entry.feeds) {
    if (placement.held.empty()) continue;
    const Instant until = placement.held.front().since + kLongestHold;
    now >= until ? user_.on_subscription_broken() : void(due_ = std::min(due_, until));
  }
}

void Subscriber::deliver(Entry& entry, const Message& message, std::string_view elements) {
  const commands::MessageId id = message.id;
  if (!entry.heard[message.lane].advance(id.place()) && !QUORATE_BROKEN("late_message")) return;
  if (is_early(entry) || (!messaging::has_lane(entry.begun, message.lane) && message.made_at < entry.since))
    return;
  entry.begun |= 1 << message.lane;
  bytes_ -= entry.order.bytes();
  const bool in_order = entry.order.admit(message.channel, id.turn);
  bytes_ += entry.order.bytes();
  in_order ? user_.on_message(message.count, elements) : user_.on_subscription_broken();
}

}  // namespace quorate::gateway
