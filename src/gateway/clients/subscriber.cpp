#include "gateway/clients/subscriber.h"

#include <algorithm>

#include "commands/arguments.h"
#include "gateway/clients/feed.h"

namespace quorate::gateway {
namespace {

constexpr Duration kKeepUnusedFeed = 1s;
constexpr Duration kWaitForSpares = 50ms;

bool may_match_events(std::string_view pattern) {
  return commands::glob_may_begin(pattern, "__keyspace@0__:") ||
         commands::glob_may_begin(pattern, "__keyevent@0__:");
}

}  // namespace

bool Subscriber::OldestFirst::operator()(const Feed* left, const Feed* right) const {
  return left->number() < right->number();
}

Subscriber::Subscriber(Dialler& dialler, const ShardMap& map, Directory& directory,
                       std::shared_ptr<Login> login, User& user, Owner owner)
    : dialler_(dialler),
      map_(map),
      directory_(directory),
      login_(std::move(login)),
      user_(user),
      owner_(std::move(owner)) {}

Subscriber::~Subscriber() {
  leave_lookout();
  for (auto& [node, feed] : feeds_) dialler_.retire(std::move(feed));
}

// Each node is asked up to twice about it, and while it moves it is at two further nodes.
std::size_t Subscriber::bytes_for(const Key& key) const {
  const std::size_t name = key.second.size();
  const std::size_t at_each_node = sizeof(Placement) + 2 * (sizeof(Feed::Asked) + 2 * name) + kOverhead;
  return sizeof(Entry) + 3 * name + 2 * kOverhead + (sources_of(key).size() + 2) * at_each_node;
}

bool Subscriber::add(ChannelKind kind, std::string_view name) {
  const auto [entry, fresh] = entries_.try_emplace({kind, std::string(name)});
  if (!fresh) return false;
  ++counts_[index_of(kind)];
  bytes_ += entry->second.bytes = bytes_for(entry->first);
  const Instant now = dialler_.host.now();
  if (awaited_++ == 0) {
    deadline_ = now + dialler_.options.hold_time;
    ++command_;
  }
  entry->second.command = command_;
  entry->second.awaits_spares_until = now + kWaitForSpares;
  entry->second.since = dialler_.real_time();
  if (kind == ChannelKind::kPlain || kind == ChannelKind::kPattern)
    entry->second.lanes =
        messaging::lanes_of(messaging::Spread::kByChannel, name, kind == ChannelKind::kPattern);
  due_ = std::min(due_, deadline_);
  if (kind == ChannelKind::kEvents) share_lookout();
  place(entry->first, entry->second, now);
  if (rests(entry->first)) settle(entry->first, entry->second, now);
  if (kind == ChannelKind::kPattern && !is_of_events(kind, name) && may_match_events(name))
    add(ChannelKind::kEvents, name);
  return true;
}

bool Subscriber::remove(ChannelKind kind, std::string_view name) {
  const auto entry = entries_.find({kind, std::string(name)});
  if (entry == entries_.end()) return false;
  if (kind == ChannelKind::kPattern) remove(ChannelKind::kEvents, name);
  --counts_[index_of(kind)];
  bytes_ -= entry->second.bytes + entry->second.order.bytes();
  if (entry->second.awaited && --awaited_ == 0) deadline_ = kNever;
  withdraw(entry->first, entry->second);
  entries_.erase(entry);
  if (count(ChannelKind::kEvents) == 0) leave_lookout();
  due_ = std::min(due_, dialler_.host.now() + kKeepUnusedFeed);
  return true;
}

void Subscriber::log_in(std::shared_ptr<Login> login) {
  login_ = std::move(login);
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    Feed& feed = *(next++)->second;
    if (!feed.ready()) {
      lose(feed);
      continue;
    }
    feed.request({"AUTH", login_->user, login_->password}, {.logs_in = true});
  }
}

std::vector<std::string> Subscriber::names(ChannelKind kind) const {
  std::vector<std::string> names;
  for (const auto& [key, entry] : entries_) {
    if (key.first == kind) names.push_back(key.second);
  }
  return names;
}

std::vector<Subscriber::Source> Subscriber::sources_of(const Key& key) const {
  const bool of_events = is_of_events(key.first, key.second);
  const std::optional<Slot> slot = slot_of(key);
  const ShardIndex first = slot ? map_.owner(*slot) : map_.home();
  if (first == kNoShard) return {};
  // The spare is a replica, since PUBLISH and PUBSUB count the subscribers at primaries.
  if (is_everywhere(key) && !map_[first].replicas.empty())
    return {{map_[first].primary, true}, {map_[first].replicas.front(), false}};
  const auto serves = [&](ShardIndex index) { return map_[index].state == Shard::State::kServing; };
  if (!of_events) return {{map_[first].primary, true, {}, !is_everywhere(key) && serves(first)}};
  // Every other node too, so that nothing is missed when one takes over or is given slots.
  std::vector<Source> sources;
  for (const ShardIndex index : slot ? std::vector{first} : map_.active()) {
    sources.push_back({map_[index].primary, index == first || serves(index),
                       slot.value_or(map_.slots_of(index).ranges().front().first), serves(index)});
  }
  for (const Address& node : map_.nodes()) sources.push_back({node, false});
  return sources;
}

bool Subscriber::is_short_of_links() const {
  return dialler_.subscriber_links.size() > dialler_.options.max_subscriber_links / 4 * 3;
}

// Half of the links are kept for feeds that are needed, and spares give way before those run out.
bool Subscriber::may_have_link(const Address& node, bool needed, Eviction& eviction) {
  if (feeds_.contains(node)) return needed || !is_short_of_links();
  return dialler_.subscriber_links.size() < dialler_.options.max_subscriber_links / (needed ? 1 : 2) ||
         (needed && (eviction = owner_.claim_link()));
}

void Subscriber::place(const Key& key, Entry& entry, Instant now) {
  if (rests(key)) {
    entry.placed = true;
    entry.starved = false;
    entry.starved_since = entry.deaf_since = kNever;
    return withdraw(key, entry);
  }
  const std::vector<Source> sources = sources_of(key);
  if (sources.empty()) {  // Its slot is on its way to another shard.
    for (const auto& [feed, placement] : entry.feeds) feed->wanted = true;
    entry.placed = false;
    return retry_soon();
  }
  Placements kept;
  bool complete = true;
  entry.starved = false;
  for (const auto& [node, needed, events_of, publishes] : sources) {
    if (!feeds_.contains(node) && dialler_.is_crowded(node)) {
      complete &= !needed;
      if (needed) awaits_room_at_.insert(node);
      due_ = now;
      continue;
    }
    Eviction eviction;
    if (!may_have_link(node, needed, eviction)) {
      dialler_.warn_seldom("Subscribers are short of links, because of the descriptor limit");
      complete &= !needed;
      entry.starved |= needed;
      due_ = std::min(due_, now + kLongestFeedPause);
      continue;
    }
    std::unique_ptr<Feed>& feed = feeds_[node];
    if (!feed) feed = std::make_unique<Feed>(*this, node);
    if (eviction) feed->eviction = std::move(eviction);
    feed->wanted = true;
    if (!feed->ready()) due_ = std::min(due_, now + kLongestFeedPause);
    if (kept.contains(feed.get())) continue;
    auto old = entry.feeds.extract(feed.get());
    Placement& placement = kept[feed.get()] = old ? std::move(old.mapped()) : Placement();
    placement.needed = needed;
    if (placement.events_of != events_of) await_last_events(*feed, placement);
    placement.events_of = events_of;
    has_spares_ |= !needed;
    if (!old) feed->ask(key, true);
    if (key.first != ChannelKind::kShard || placement.confirmed) continue;
    if (!old) placement.epoch = map_[map_.owner(key_slot(key.second))].epoch;
    if (!entry.awaited) feed->set_moving(true);
  }
  entry.starved_since = entry.starved && !entry.awaited ? std::min(entry.starved_since, now) : kNever;
  if (is_everywhere(key)) {
    bridge(entry, kept, complete, now);
  } else if (now - kFeedPatience > entry.starved_since) {
    user_.on_subscription_broken();
  }
  for (auto& [feed, placement] : entry.feeds) {
    await_last_events(*feed, placement);
    const bool owes_events = is_of_events(key.first, key.second) && !feed->owes_events_of.empty();
    if ((key.first != ChannelKind::kShard && !owes_events) || !placement.confirmed) continue;
    if (feed->leaving.empty()) feed->left_at = now;
    feed->leaving.insert(key);
    entry.moved_on = false;
  }
  withdraw(key, entry);
  entry.feeds = std::move(kept);
  close_if_deaf(entry, sources, now);
  locate_feeds(key, entry);
  entry.placed = complete && !entry.feeds.empty();
  if (!entry.placed) retry_soon();
  if (entry.awaited && now < entry.awaits_spares_until) due_ = std::min(due_, entry.awaits_spares_until);
}

// Its old feeds stay until the new ones are whole. One at a node that has left the map stays only if no other
// is whole. Some whole feed must be at work throughout.
void Subscriber::bridge(Entry& entry, Placements& kept, bool complete, Instant now) {
  const auto is_whole = [&](const auto& placed) { return placed.second.is_whole(entry.lanes); };
  const auto is_needed_and_whole = [&](const auto& placed) {
    return placed.second.needed && is_whole(placed);
  };
  const auto keep = [&](const auto& suits) {
    for (auto next = entry.feeds.begin(); next != entry.feeds.end();) {
      const auto old = next++;
      if (!suits(*old)) continue;
      old->first->wanted = true;
      old->second.needed = false;
      kept.insert(entry.feeds.extract(old));
      due_ = std::min(due_, now + kLongestFeedPause);
    }
  };
  const bool arrived = std::ranges::any_of(kept, is_needed_and_whole);
  const auto is_joining = [&](const auto& placed) {
    return !is_whole(placed) && (placed.second.confirmed || now < placed.first->heard_at() + kKeepUnusedFeed);
  };
  if (!complete || !arrived || (std::ranges::any_of(kept, is_joining) && !is_short_of_links())) {
    keep([&](const auto& old) {
      return is_whole(old) && std::ranges::binary_search(map_.nodes(), old.first->node());
    });
  }
  const bool stranded = std::ranges::none_of(kept, is_whole);
  if (stranded) keep(is_whole);
  entry.stranded_since = stranded && !entry.awaited ? std::min(entry.stranded_since, now) : kNever;
  if (arrived || entry.awaited) return;
  bool covered = false;
  for (const auto& [feed, placement] : kept) {
    if (!placement.is_whole(entry.lanes)) continue;
    feed->ask_for_run();
    covered |= !feed->is_silent(now);
  }
  due_ = std::min(due_, now + kLongestFeedPause);
  if (!covered || now - commands::kTimeToFollow > entry.stranded_since) user_.on_subscription_broken();
}

void Subscriber::withdraw(const Key& key, Entry& entry) {
  for (auto& [feed, placement] : std::exchange(entry.feeds, {})) {
    feed->ask(key, false);
    discard_held(placement);
  }
}

void Subscriber::drop(Entry& entry, Feed& feed) {
  auto gone = entry.feeds.extract(&feed);
  if (!gone) return;
  if (gone.mapped().needed) entry.placed = false;
  discard_held(gone.mapped());
}

void Subscriber::take_up(Feed& feed) {
  feed.ask_for_run();
  for (const auto& [key, entry] : entries_) {
    if (entry.feeds.contains(&feed)) feed.ask(key, true);
  }
  feed.ask_for_messages();
}

bool Subscriber::settle(const Key& key, Entry& entry, Instant now) {
  const auto is_pending = [&](const auto& placed) {
    const Placement& placement = placed.second;
    const bool ready = placement.confirmed && (placement.located || placement.is_whole(entry.lanes));
    return !ready && (placement.needed || now < entry.awaits_spares_until);
  };
  if (!entry.awaited || !entry.placed || std::ranges::any_of(entry.feeds, is_pending)) return false;
  // The whole feed may have been lost meanwhile. The client is owed nothing yet, so another may begin afresh.
  if (!entry.has_whole_feed() && !rests(key)) {
    for (auto& [feed, placement] : entry.feeds) placement.located = false;
    return locate_feeds(key, entry), false;
  }
  entry.awaited = false;
  if (--awaited_ == 0) deadline_ = kNever;
  return awaited_ == 0;
}

void Subscriber::place_all(Instant now) {
  const auto is_busy = [&](const auto& feed) { return dialler_.is_busy(feed.first); };
  if (now >= deadline_ && std::ranges::any_of(feeds_, is_busy)) deadline_ = now + dialler_.options.hold_time;
  if (now >= deadline_) return give_up();
  due_ = deadline_;
  awaits_room_at_.clear();
  has_spares_ = false;
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    Feed& feed = *(next++)->second;
    feed.wanted = false;
    if (feed.slow_to_greet(now)) lose(feed);
  }
  bool subscribed = false;
  for (auto& [key, entry] : entries_) {
    place(key, entry, now);
    close_if_held_too_long(entry, now);
    subscribed |= settle(key, entry, now);
  }
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    const auto each = next++;
    Feed& feed = *each->second;
    // A node that is stopping leaves the map, and still answers.
    if (!feed.leaving.empty() && feed.is_silent(now, kFeedPatience / 2) &&
        !std::ranges::binary_search(map_.nodes(), feed.node()))
      abandon_leaving(feed);
    if (!feed.leaving.empty() && now > feed.left_at + kFeedPatience && feed.is_silent(now))
      user_.on_subscription_broken();
    if (!feed.leaving.empty()) due_ = std::min(due_, now + kLongestFeedPause);
    if (!feed.wanted && feed.leaving.empty()) dialler_.retire(std::move(feeds_.extract(each).mapped()));
  }
  if (subscribed) user_.on_subscribed("");
  pursue_messages(now);
}

// A library that subscribes again after a close takes an error for final, and would stay open and deaf once
// the nodes are back. After another close it tries again.
void Subscriber::give_up() {
  const auto lacks_link = [](const auto& each) { return each.second.awaited && each.second.starved; };
  if (std::ranges::any_of(entries_, lacks_link))
    return user_.on_subscribed("TRYAGAIN The gateway reaches no node for the subscription");
  dialler_.warn_seldom("Closed a client, since no node has confirmed its subscription");
  user_.on_subscription_broken();
}

void Subscriber::lose(Feed& feed) {
  for (auto& [key, entry] : entries_) drop(entry, feed);
  dialler_.retire(std::move(feeds_.extract(feed.node()).mapped()));
  retry_soon();
}

void Subscriber::retry_soon() {
  pause_ = std::min(std::max<Duration>(2 * pause_, 5ms), kLongestFeedPause);
  due_ = std::min(due_, dialler_.host.now() + pause_);
}

}  // namespace quorate::gateway
