#include "gateway/clients/subscriber.h"

#include <algorithm>

#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr std::string_view kSubscribe[] = {"subscribe", "psubscribe", "ssubscribe"};
constexpr std::string_view kUnsubscribe[] = {"unsubscribe", "punsubscribe", "sunsubscribe"};
constexpr std::size_t kOverhead = 128;
constexpr Duration kLongestPause = 250ms;

std::size_t index_of(ChannelKind kind) { return static_cast<std::size_t>(kind); }

}  // namespace

// Each command on it names one channel, and so has one reply.
class Subscriber::Feed final : public Link {
 public:
  struct Asked {
    Key key;
    bool subscribes;
  };

  Feed(Subscriber& subscriber, const Address& node)
      : Link(subscriber.dialler_, node, *subscriber.login_, resp::Protocol::kResp3),
        subscriber_(subscriber) {}

  void ask(const Key& key, bool subscribes) {
    send({(subscribes ? kSubscribe : kUnsubscribe)[index_of(key.first)], key.second});
    asked.push_back({key, subscribes});
  }

  std::deque<Asked> asked;
  bool wanted = true;

 private:
  void on_ready() override { subscriber_.place_all(heard_at()); }
  void on_reply(std::string_view reply) override { subscriber_.take(*this, reply); }
  void on_lost(std::string_view why, bool denied) override {
    subscriber_.lose(*this);
    if (denied)
      subscriber_.awaited_ > 0 ? subscriber_.user_.on_subscribed(why)
                               : subscriber_.user_.on_subscription_refused();
  }

  Subscriber& subscriber_;
};

Subscriber::Subscriber(Dialler& dialler, const ShardMap& map, Directory& directory,
                       std::shared_ptr<const Login> login, User& user)
    : dialler_(dialler), map_(map), directory_(directory), login_(std::move(login)), user_(user) {}

Subscriber::~Subscriber() {
  for (auto& [node, feed] : feeds_) dialler_.retire(std::move(feed));
}

bool Subscriber::add(ChannelKind kind, std::string_view name) {
  const auto [entry, fresh] = entries_.try_emplace({kind, std::string(name)});
  if (!fresh) return false;
  ++counts_[index_of(kind)];
  bytes_ += name.size() + kOverhead;
  const Instant now = dialler_.host.now();
  if (awaited_++ == 0) deadline_ = now + dialler_.options.hold_time;
  due_ = std::min(due_, deadline_);
  place(entry->first, entry->second, now);
  return true;
}

bool Subscriber::remove(ChannelKind kind, std::string_view name) {
  const auto entry = entries_.find({kind, std::string(name)});
  if (entry == entries_.end()) return false;
  --counts_[index_of(kind)];
  bytes_ -= name.size() + kOverhead;
  if (entry->second.awaited && --awaited_ == 0) deadline_ = kNever;
  withdraw(entry->first, entry->second);
  entries_.erase(entry);
  return true;
}

std::vector<std::string> Subscriber::names(ChannelKind kind) const {
  std::vector<std::string> names;
  for (const auto& [key, entry] : entries_) {
    if (key.first == kind) names.push_back(key.second);
  }
  return names;
}

const Address* Subscriber::node_for(const Key& key) const {
  const ShardIndex shard = key.first == ChannelKind::kShard ? map_.owner(key_slot(key.second)) : map_.home();
  return shard == kNoShard ? nullptr : &map_[shard].primary;
}

void Subscriber::place(const Key& key, Entry& entry, Instant now) {
  const Address* const node = node_for(key);
  if (node == nullptr) {
    withdraw(key, entry);
    return retry_soon();
  }
  std::unique_ptr<Feed>& feed = feeds_[*node];
  if (!feed) feed = std::make_unique<Feed>(*this, *node);
  feed->wanted = true;
  if (entry.feed == feed.get()) return;
  withdraw(key, entry);
  if (!feed->ready()) {
    due_ = std::min(due_, now + kLongestPause);
    return;
  }
  entry.feed = feed.get();
  feed->ask(key, true);
}

void Subscriber::withdraw(const Key& key, Entry& entry) {
  if (Feed* const feed = std::exchange(entry.feed, nullptr)) feed->ask(key, false);
}

void Subscriber::place_all(Instant now) {
  if (now >= deadline_)
    return user_.on_subscribed("TRYAGAIN The gateway reaches no node for the subscription");
  due_ = deadline_;
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    Feed& feed = *(next++)->second;
    feed.wanted = false;
    if (feed.slow_to_greet(now)) lose(feed);
  }
  for (auto& [key, entry] : entries_) place(key, entry, now);
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    const auto each = next++;
    if (!each->second->wanted) dialler_.retire(std::move(feeds_.extract(each).mapped()));
  }
}

void Subscriber::take(Feed& feed, std::string_view reply) {
  std::string_view left = reply;
  std::array<resp::Token, 3> tokens;  // The header, the word and the channel.
  for (resp::Token& token : tokens) resp::read_token(left, token);
  const bool error = tokens[0].type == resp::Type::kError;
  if (!error && tokens[1].text.ends_with("message")) {
    const ChannelKind kind = tokens[1].text == "pmessage"   ? ChannelKind::kPattern
                             : tokens[1].text == "smessage" ? ChannelKind::kShard
                                                            : ChannelKind::kPlain;
    const auto entry = entries_.find({kind, std::string(tokens[2].text)});
    if (entry != entries_.end() && entry->second.feed == &feed) user_.on_message(reply);
    return;
  }

  // A node that loses a slot ends its shard channels unasked.
  const bool expected = !feed.asked.empty() && !feed.asked.front().subscribes &&
                        feed.asked.front().key == Key(ChannelKind::kShard, tokens[2].text);
  const bool unasked = tokens[1].text == "sunsubscribe" && !expected;
  if (!unasked && feed.asked.empty()) return lose(feed);
  const Feed::Asked asked = unasked ? Feed::Asked{{ChannelKind::kShard, std::string(tokens[2].text)}, true}
                                    : std::move(feed.asked.front());
  if (!unasked) feed.asked.pop_front();
  const auto entry = entries_.find(asked.key);
  if (!asked.subscribes || entry == entries_.end() || entry->second.feed != &feed) return;

  if (error && !resp::worth_retrying(reply))
    return entry->second.awaited ? user_.on_subscribed(tokens[0].text) : user_.on_subscription_refused();
  if (error || unasked) {
    entry->second.feed = nullptr;
    directory_.refresh();
    return retry_soon();
  }
  pause_ = {};
  if (!std::exchange(entry->second.awaited, false) || --awaited_ > 0) return;
  deadline_ = kNever;
  user_.on_subscribed("");
}

void Subscriber::lose(Feed& feed) {
  for (auto& [key, entry] : entries_) {
    if (entry.feed == &feed) entry.feed = nullptr;
  }
  dialler_.retire(std::move(feeds_.extract(feed.node()).mapped()));
  retry_soon();
}

void Subscriber::retry_soon() {
  pause_ = std::min(std::max<Duration>(2 * pause_, 5ms), kLongestPause);
  due_ = std::min(due_, dialler_.host.now() + pause_);
}

}  // namespace quorate::gateway
