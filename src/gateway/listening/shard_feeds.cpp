#include "gateway/listening/shard_feeds.h"

namespace quorate::gateway {
namespace {

constexpr Duration kKeepUnusedFeed = 1s;

}  // namespace

ShardFeeds::~ShardFeeds() {
  for (auto& [name, channel] : channels_) await_at(channel, std::nullopt);
  for (auto& [address, node] : nodes_) parts_.dialler.retire(std::move(node.feed));
}

// The first client hears all that follows the subscription's confirmation.
Mark ShardFeeds::want(const std::string& name, std::size_t clients, const Claim& claim) {
  const auto [found, fresh] = channels_.try_emplace(name);
  Channel& channel = found->second;
  channel.clients = clients;
  if (clients == 0) {
    if (channel.feed != nullptr)
      channel.feed->ask({"GATEWAY", "SHARE", name, "0"}, [claim](auto /*reply*/) {});
    await_at(channel, std::nullopt);
    unsettled_.erase(name);
    channels_.erase(found);
    return 0;
  }
  channel.claims.emplace_back(fresh ? 0 : ++channel.changed, claim);
  if (fresh) unsettled_.insert(name);
  share(name, channel);
  return channel.changed;
}

void ShardFeeds::follow_map(Instant now) {
  for (auto& [name, channel] : channels_) place(name, channel, now);
}

void ShardFeeds::tick(Instant now) {
  for (auto& [address, node] : nodes_) {
    if (node.feed) node.feed->tend(now);
  }
  for (const std::string& name : std::exchange(unsettled_, {})) {
    Channel& channel = channels_.at(name);
    const auto is_silent = [&](const Former& former) { return former.feed->is_silent(now, kFeedPatience); };
    if (std::ranges::any_of(channel.formers, is_silent)) miss(name, channel);
    place(name, channel, now);
  }
  if (now < retire_at_) return;
  retire_at_ = now + kKeepUnusedFeed;
  retire_unused();
}

void ShardFeeds::place(const std::string& name, Channel& channel, Instant now) {
  const ShardIndex owner = parts_.map.owner(key_slot(name));
  if (owner != kNoShard) {
    const Shard& shard = parts_.map[owner];
    if (channel.feed != nullptr && channel.feed->node() != shard.primary) leave(name, channel);
    if (Node& node = nodes_[shard.primary]; channel.feed == nullptr && node.backoff.allows(now)) {
      if (!node.feed && (node.feed = Feed::dial(parts_, shard.primary, *this)))
        node.feed->ask({"GATEWAY", "RUN"});
      if ((channel.feed = node.feed.get()) != nullptr) subscribe(name, channel, shard);
    }
    // A primary that the gateway cannot reach may go on publishing for others.
    const bool deaf = channel.established && !channel.confirmed && shard.state == Shard::State::kServing;
    channel.deaf_since = deaf ? std::min(channel.deaf_since, now) : kNever;
    if (now - Link::kLongestSilence >= channel.deaf_since) miss(name, channel);
  }
  if (!channel.confirmed || !channel.formers.empty()) unsettled_.insert(name);
}

void ShardFeeds::subscribe(const std::string& name, Channel& channel, const Shard& shard) {
  channel.attempt = ++attempts_;
  channel.feed->ask({"GATEWAY", "RESUME",
                     std::to_string(channel.established ? std::max<std::int64_t>(channel.epoch, 1) : 0)});
  channel.feed->ask({"SSUBSCRIBE", name},
                    [this, name, attempt = channel.attempt, epoch = shard.epoch](std::string_view reply) {
                      if (Channel* const same = find(name, attempt)) take_answer(name, *same, reply, epoch);
                    });
  if (channel.established) await_at(channel, shard.primary);
  if (channel.clients > 1) ++channel.changed;
  share(name, channel);
}

void ShardFeeds::take_answer(const std::string& name, Channel& channel, std::string_view reply,
                             std::int64_t epoch) {
  Node& node = nodes_.at(channel.feed->node());
  if (reply.starts_with('-')) {
    if (!resp::worth_retrying(reply)) {
      channel.established ? miss(name, channel)
                          : parts_.topics.refuse({ChannelKind::kShard, name}, error_text(reply));
    }
    node.backoff.fail(parts_.dialler.host.now(), kLongestFeedPause);
    parts_.directory.refresh();
    return detach(name, channel);
  }
  node.backoff = {};
  // Its node may have restarted and taken over again since the subscription was sent.
  const ShardIndex owner = parts_.map.owner(key_slot(name));
  channel.epoch = owner != kNoShard && parts_.map[owner].primary == channel.feed->node()
                      ? parts_.map[owner].epoch
                      : epoch;
  channel.confirmed = channel.established = true;
  await_at(channel, std::nullopt);
  std::erase_if(channel.claims, [&](const auto& claim) { return claim.first <= channel.shared; });
}

// One question is under way at a time, however many clients come.
void ShardFeeds::share(const std::string& name, Channel& channel) {
  if (channel.feed == nullptr || channel.shared == channel.changed || std::exchange(channel.sharing, true))
    return;
  channel.feed->ask({"GATEWAY", "SHARE", name, std::to_string(channel.clients)},
                    [this, name, attempt = channel.attempt, mark = channel.changed](std::string_view reply) {
                      Channel* const same = find(name, attempt);
                      if (same == nullptr) return;
                      if (reply.starts_with('-')) return same->feed->fail(error_text(reply));
                      same->sharing = false;
                      same->shared = mark;
                      std::erase_if(same->claims, [&](const auto& claim) { return claim.first <= mark; });
                      share(name, *same);
                    });
}

// The answer comes behind the former primary's last messages.
void ShardFeeds::leave(const std::string& name, Channel& channel) {
  Feed* const former = channel.feed;
  if (channel.confirmed) channel.formers.push_back({former});
  former->ask({"GATEWAY", "SHARE", name, "0"},
              [this, name, former, confirmed = channel.confirmed](auto /*reply*/) {
                const auto same = channels_.find(name);
                if (!confirmed || same == channels_.end()) return;
                std::erase_if(same->second.formers, [&](const Former& each) { return each.feed == former; });
              });
  detach(name, channel);
}

void ShardFeeds::detach(const std::string& name, Channel& channel) {
  channel.feed = nullptr;
  channel.attempt = 0;
  channel.confirmed = channel.sharing = false;
  await_at(channel, std::nullopt);
  unsettled_.insert(name);
}

void ShardFeeds::await_at(Channel& channel, std::optional<Address> node) {
  auto& moving = parts_.dialler.moving_feeds;
  if (channel.awaited_at && --moving.at(*channel.awaited_at) == 0) moving.erase(*channel.awaited_at);
  if ((channel.awaited_at = std::move(node))) ++moving[*channel.awaited_at];
}

// Whoever comes next begins afresh.
void ShardFeeds::miss(const std::string& name, Channel& channel) {
  parts_.topics.miss({ChannelKind::kShard, name});
  channel.established = channel.confirmed;
  channel.formers.clear();
  channel.deaf_since = kNever;
}

ShardFeeds::Channel* ShardFeeds::find(const std::string& name, std::uint64_t attempt) {
  const auto found = channels_.find(name);
  return found != channels_.end() && found->second.attempt == attempt ? &found->second : nullptr;
}

void ShardFeeds::on_push(Feed& feed, const Feed::Push& push) {
  const auto found = channels_.find(push.words[1]);
  if (found == channels_.end()) return;
  auto& [name, channel] = *found;
  const bool is_current = channel.feed == &feed && channel.confirmed;
  if (push.words[0] == "sunsubscribe" && is_current) {
    parts_.directory.refresh();
    detach(name, channel);
  }
  const auto former = std::ranges::find(channel.formers, &feed, &Former::feed);
  if (push.words[0] != "smessage" || (!is_current && former == channel.formers.end())) return;
  // A former primary's messages must not follow a later one's.
  if (!is_current && former->overtaken) return miss(name, channel);
  std::for_each(channel.formers.begin(), former, [](Former& earlier) { earlier.overtaken = true; });
  parts_.topics.deliver({ChannelKind::kShard, name}, name, push.words[2], channel.shared);
}

// No other node has the messages that a primary had confirmed and not yet sent.
void ShardFeeds::on_lost(Feed& feed, std::optional<std::string_view> denial) {
  for (auto& [name, channel] : channels_) {
    const bool has_gap = std::ranges::count(channel.formers, &feed, &Former::feed) > 0 ||
                         (channel.feed == &feed && channel.confirmed);
    if (channel.feed == &feed && denial) parts_.topics.refuse({ChannelKind::kShard, name}, *denial);
    if (channel.feed == &feed) detach(name, channel);
    if (has_gap) miss(name, channel);
  }
  Node& node = nodes_.at(feed.node());
  node.backoff.fail(parts_.dialler.host.now(), kLongestFeedPause);
  parts_.dialler.retire(std::move(node.feed));
}

void ShardFeeds::retire_unused() {
  std::set<const Feed*> used;
  for (const auto& [name, channel] : channels_) {
    used.insert(channel.feed);
    for (const Former& former : channel.formers) used.insert(former.feed);
  }
  for (auto& [address, node] : nodes_) {
    if (node.feed && !used.contains(node.feed.get()) && !node.feed->owes_answers())
      parts_.dialler.retire(std::move(node.feed));
  }
  std::erase_if(nodes_, [](const auto& each) { return !each.second.feed; });
}

}  // namespace quorate::gateway
