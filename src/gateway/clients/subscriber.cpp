#include "gateway/clients/subscriber.h"

#include <algorithm>

#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr std::string_view kSubscribe[] = {"subscribe", "psubscribe", "ssubscribe"};
constexpr std::string_view kUnsubscribe[] = {"unsubscribe", "punsubscribe", "sunsubscribe"};
constexpr Duration kLongestPause = 250ms;
constexpr Duration kKeepUnusedFeed = 1s;
constexpr Duration kOverlap = 1s;
constexpr int kQuickAnswers = 8;  // In a round. It then asks less and less often.
constexpr Duration kWaitForSpares = 50ms;
// For an answer that would show that a subscription has no gap, or for a link that it cannot do without.
constexpr Duration kPatience = 2s;

std::size_t index_of(ChannelKind kind) { return static_cast<std::size_t>(kind); }

// Any node has its messages.
bool is_everywhere(const std::pair<ChannelKind, std::string>& key) {
  return key.first != ChannelKind::kShard && !is_of_events(key.first, key.second);
}

// Of the primary that it needs, if not any will do.
std::optional<Slot> slot_of(const std::pair<ChannelKind, std::string>& key) {
  constexpr std::string_view kOfOneKey = "__keyspace@0__:";
  const auto& [kind, name] = key;
  if (kind == ChannelKind::kPlain && name.starts_with(kOfOneKey))
    return key_slot(name.substr(kOfOneKey.size()));
  const bool tagged = kind == ChannelKind::kPlain && has_hash_tag(name) && !is_of_events(kind, name);
  return tagged || kind == ChannelKind::kShard ? std::optional(key_slot(name)) : std::nullopt;
}

commands::Lanes lanes_of(const std::pair<ChannelKind, std::string>& key) {
  return key.first == ChannelKind::kPattern ? commands::kAllLanes : 1 << commands::lane_of(key.second);
}

constexpr auto is_unproven = [](const auto& placed) {
  return placed.second.confirmed() && !placed.second.whole;
};
constexpr auto is_whole = [](const auto& placed) { return placed.second.whole; };
constexpr auto is_needed_and_whole = [](const auto& placed) {
  return placed.second.needed && placed.second.whole;
};

}  // namespace

// Each command on it names one channel, and so has one reply.
class Subscriber::Feed final : public Link {
 public:
  struct Asked {
    Key key;
    bool subscribes;
    bool logs_in = false;
    bool for_run = false;
    bool whether_caught_up = false;
    bool whether_late = false;
    std::optional<Slot> after_events_of;
  };

  struct Round {
    Instant since;
    commands::Lanes lanes = 0;
    std::int64_t mark = 0;  // The node's name for `since`.
    int answers = 0;
    bool asking = false;
  };

  Feed(Subscriber& subscriber, const Address& node)
      : Link(subscriber.dialler_, node, subscriber.login_, resp::Protocol::kResp3),
        subscriber_(subscriber),
        count_(++subscriber.dialler_.subscriber_links) {}
  ~Feed() override {
    --count_;
    set_moving(false);
  }

  // Messages for its node wait meanwhile.
  void set_moving(bool moving) {
    if (std::exchange(moving_, moving) == moving) return;
    std::size_t& count = moving_feeds_[node()];
    moving ? void(++count) : --count == 0 ? void(moving_feeds_.erase(node())) : void();
  }

  void request(std::initializer_list<std::string_view> command, Asked what) {
    if (asked.empty()) owes_since_ = subscriber_.dialler_.host.now();
    send(command);
    asked.push_back(std::move(what));
  }

  bool is_silent(Instant now, Duration patience = kPatience) const {
    return !asked.empty() && now > std::max(owes_since_, heard_at()) + patience &&
           !subscriber_.dialler_.is_busy(node());
  }

  void ask(const Key& key, bool subscribes) {
    if (!ready()) return;
    if (subscribes && key.first == ChannelKind::kShard) {
      const Entry& entry = subscriber_.entries_.at(key);
      request(
          {"GATEWAY", "RESUME", std::to_string(entry.awaited ? 0 : std::max<std::int64_t>(entry.epoch, 1))},
          {});
    }
    request({(subscribes ? kSubscribe : kUnsubscribe)[index_of(key.first)], key.second}, {key, subscribes});
  }

  void ask_for_run() {
    if (!ready() || std::exchange(questioned, true)) return;
    request({"GATEWAY", "RUN"}, {.for_run = true});
  }

  // Its node has a round at a time, and is asked until that ends.
  void ask_to_catch_up(commands::Lanes lanes) {
    if (!ready() || round.asking) return;
    if (round.mark == 0) round = {.since = subscriber_.dialler_.host.now()};
    round.lanes |= lanes;
    round.asking = true;
    // A node that is cut off would catch up with the hubs of an old map, such as itself.
    std::int64_t epochs = 0;
    for (std::size_t lane = 0; lane < commands::kMessageLanes; ++lane) {
      const ShardIndex hub = subscriber_.map_.owner(commands::slot_of_hub(lane));
      if ((round.lanes >> lane & 1) != 0 && hub != kNoShard) epochs += subscriber_.map_[hub].epoch;
    }
    request(
        {"GATEWAY", "HEARD", std::to_string(round.lanes), std::to_string(epochs), std::to_string(round.mark)},
        {.whether_caught_up = true});
  }

  // The subscription has just come to this node, which may have had events for it already.
  void ask_whether_late(const Key& key) {
    const std::optional<Slot> slot = slot_of(key);
    request({"GATEWAY", "SERVED", slot ? std::to_string(*slot) : "-1"}, {.whether_late = true});
  }

  std::deque<Asked> asked;
  std::int64_t run = 0;  // Its node's.
  bool questioned = false;
  Round round;
  std::set<Key> leaving;  // They have moved to another primary, and this node has yet to confirm their end.
  bool wanted = true;
  std::multiset<Slot> owes_events_of;  // Its node has ceased to serve them, and has not answered since.

 private:
  void on_ready() override { subscriber_.take_up(*this); }
  void on_reply(std::string_view reply) override { subscriber_.take(*this, reply); }
  void on_lost(std::string_view why, bool denied) override {
    subscriber_.note_break(*this);
    subscriber_.lose(*this);
    if (denied)
      subscriber_.awaited_ > 0 ? subscriber_.user_.on_subscribed(why)
                               : subscriber_.user_.on_subscription_broken();
  }

  Subscriber& subscriber_;
  std::size_t& count_;
  std::map<Address, std::size_t>& moving_feeds_ = subscriber_.dialler_.moving_feeds;
  bool moving_ = false;
  Instant owes_since_;
};

bool Subscriber::OldestFirst::operator()(const Feed* left, const Feed* right) const {
  return left->number() < right->number();
}

Subscriber::Subscriber(Dialler& dialler, const ShardMap& map, Directory& directory,
                       std::shared_ptr<Login> login, User& user)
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
  if (awaited_++ == 0) {
    deadline_ = now + dialler_.options.hold_time;
    ++command_;
  }
  entry->second.command = command_;
  entry->second.awaits_spares_until = now + kWaitForSpares;
  if (!copy_of_heard_) copy_of_heard_ = std::make_shared<Heard>(heard_);
  entry->second.heard_before = copy_of_heard_;
  due_ = std::min(due_, deadline_);
  place(entry->first, entry->second, now);
  return true;
}

bool Subscriber::remove(ChannelKind kind, std::string_view name) {
  const auto entry = entries_.find({kind, std::string(name)});
  if (entry == entries_.end()) return false;
  --counts_[index_of(kind)];
  bytes_ -= name.size() + kOverhead * (1 + entry->second.heard.size()) + entry->second.order.bytes();
  if (entry->second.awaited && --awaited_ == 0) deadline_ = kNever;
  withdraw(entry->first, entry->second);
  for (const auto& [at, held] : entry->second.held) held_bytes_ -= held.second.size() + kOverhead;
  entries_.erase(entry);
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
  if (!of_events) return {{map_[first].primary, true}};
  // Every other node too, so that nothing is missed when one takes over or is given slots.
  std::vector<Source> sources;
  for (const ShardIndex index : slot ? std::vector{first} : map_.active()) {
    sources.push_back({map_[index].primary, index == first || map_[index].state == Shard::State::kServing,
                       slot.value_or(map_.slots_of(index).ranges().front().first)});
  }
  for (const Address& node : map_.nodes()) sources.push_back({node, false});
  return sources;
}

bool Subscriber::is_short_of_links() const {
  return dialler_.subscriber_links > dialler_.options.max_subscriber_links / 4 * 3;
}

void Subscriber::place(const Key& key, Entry& entry, Instant now) {
  const std::vector<Source> sources = sources_of(key);
  if (sources.empty()) {  // Its slot is on its way to another shard.
    for (const auto& [feed, placement] : entry.feeds) feed->wanted = true;
    entry.placed = false;
    return retry_soon();
  }
  Placements kept;
  bool complete = true;
  bool starved = false;
  for (const auto& [node, needed, events_of] : sources) {
    // Half of the links are kept for feeds that are needed, and spares give way before those run out.
    if (feeds_.contains(node)
            ? !needed && is_short_of_links()
            : dialler_.subscriber_links >= dialler_.options.max_subscriber_links / (needed ? 1 : 2)) {
      dialler_.warn_seldom("Subscribers are short of links, because of the descriptor limit");
      complete &= !needed;
      starved |= needed;
      due_ = std::min(due_, now + kLongestPause);
      continue;
    }
    if (!feeds_.contains(node) && dialler_.is_crowded(node)) {
      complete &= !needed;
      if (needed) awaits_room_at_.insert(node);
      due_ = now;
      continue;
    }
    std::unique_ptr<Feed>& feed = feeds_[node];
    if (!feed) feed = std::make_unique<Feed>(*this, node);
    feed->wanted = true;
    if (!feed->ready()) due_ = std::min(due_, now + kLongestPause);
    if (kept.contains(feed.get())) continue;
    const auto old = entry.feeds.extract(feed.get());
    Placement& placement = kept[feed.get()] = old ? old.mapped() : Placement();
    placement.needed = needed;
    if (placement.events_of != events_of) await_last_events(*feed, placement);
    placement.events_of = events_of;
    has_spares_ |= !needed;
    if (!old) feed->ask(key, true);
    if (key.first != ChannelKind::kShard || placement.confirmed()) continue;
    if (!old) placement.epoch = map_[map_.owner(key_slot(key.second))].epoch;
    if (!entry.awaited) feed->set_moving(true);
  }
  entry.starved_since = starved && !entry.awaited ? std::min(entry.starved_since, now) : kNever;
  if (is_everywhere(key)) {
    bridge(entry, kept, complete, now);
  } else if (now - kPatience > entry.starved_since) {
    user_.on_subscription_broken();
  }
  for (auto& [feed, placement] : entry.feeds) {
    await_last_events(*feed, placement);
    const bool owes_events = is_of_events(key.first, key.second) && !feed->owes_events_of.empty();
    if ((key.first != ChannelKind::kShard && !owes_events) || !placement.confirmed()) continue;
    feed->leaving.insert(key);
    entry.moved_on = false;
  }
  withdraw(key, entry);
  entry.feeds = std::move(kept);
  prove(entry, lanes_of(key));
  entry.placed = complete && !entry.feeds.empty();
  if (!entry.placed) retry_soon();
  if (entry.awaited && now < entry.awaits_spares_until) due_ = std::min(due_, entry.awaits_spares_until);
}

// Its old feeds stay until the new one leads and they have caught up with it. One at a node that has left the
// map stays only if no other is whole, since it could bring its last messages late. Some whole feed must be
// at work throughout.
void Subscriber::bridge(Entry& entry, Placements& kept, bool complete, Instant now) {
  const auto is_new = [&](const auto& placed) {
    return placed.second.needed && now < placed.second.leads_at && !is_short_of_links();
  };
  const auto owes = [&](const auto& placed) { return entry.is_owed_by(placed.second); };
  const auto keep = [&](const auto& suits) {
    for (auto next = entry.feeds.begin(); next != entry.feeds.end();) {
      const auto old = next++;
      if (!suits(*old)) continue;
      old->first->wanted = true;
      old->second.needed = false;
      kept.insert(entry.feeds.extract(old));
      due_ = std::min(due_, now + kLongestPause);
    }
  };
  const bool arrived = std::ranges::any_of(kept, is_needed_and_whole);
  if (!complete || !arrived || std::ranges::any_of(kept, is_unproven) || std::ranges::any_of(kept, is_new) ||
      std::ranges::any_of(entry.feeds, owes)) {
    keep([&](const auto& old) {
      return old.second.confirmed() && std::ranges::binary_search(map_.nodes(), old.first->node());
    });
  }
  const bool stranded = std::ranges::none_of(kept, is_whole);
  if (stranded) keep(is_whole);
  entry.stranded_since = stranded && !entry.awaited ? std::min(entry.stranded_since, now) : kNever;
  if (arrived || entry.awaited) return;
  bool covered = false;
  for (const auto& [feed, placement] : kept) {
    if (!placement.whole) continue;
    feed->ask_for_run();
    covered |= !feed->is_silent(now);
  }
  due_ = std::min(due_, now + kLongestPause);
  if (!covered || now - commands::kTimeToFollow > entry.stranded_since) user_.on_subscription_broken();
}

void Subscriber::withdraw(const Key& key, Entry& entry) {
  for (const auto& [feed, placement] : std::exchange(entry.feeds, {})) {
    feed->ask(key, false);
    discard_held(entry, placement);
  }
}

void Subscriber::drop(Entry& entry, Feed& feed) {
  const auto gone = entry.feeds.extract(&feed);
  if (!gone) return;
  if (gone.mapped().needed) entry.placed = false;
  discard_held(entry, gone.mapped());
}

// What its node sends from now on is lost, unless another feed brings that too.
void Subscriber::note_break(Feed& feed) {
  if (!feed.leaving.empty()) suspects_.emplace(feed.node(), feed.run);
  abandon_leaving(feed);
  for (auto& [key, entry] : entries_) {
    const auto placement = entry.feeds.find(&feed);
    if (placement == entry.feeds.end() || !placement->second.confirmed()) continue;
    entry.cut_short |= key.first == ChannelKind::kShard;
    if (const auto slot = placement->second.events_of) lost_events_.emplace(feed.node(), *slot);
    const auto covers = [&](const auto& other) { return other.first != &feed && other.second.whole; };
    if (is_everywhere(key) && !entry.awaited && std::ranges::none_of(entry.feeds, covers))
      return user_.on_subscription_broken();
    if (is_everywhere(key) ? entry.is_owed_by(placement->second) : placement->second.needed)
      suspects_.emplace(feed.node(), feed.run);
  }
}

// The answer comes behind them.
void Subscriber::await_last_events(Feed& feed, Placement& placement) {
  const std::optional<Slot> slot = std::exchange(placement.events_of, {});
  if (!slot || !placement.confirmed() || !feed.ready()) return;
  feed.owes_events_of.insert(*slot);
  feed.request({"GATEWAY", "RUN"}, {.after_events_of = slot});
}

// As for a shard channel, once the slot has another primary.
void Subscriber::ask_about_lost_events() {
  std::erase_if(lost_events_, [&](const auto& lost) {
    const auto& [node, slot] = lost;
    if (map_.owner(slot) == kNoShard || map_[map_.owner(slot)].primary == node) return false;
    const auto feed = feeds_.find(map_[map_.owner(slot)].primary);
    if (feed == feeds_.end() || !feed->second->ready()) return false;
    feed->second->request({"GATEWAY", "HANDED", std::to_string(slot)}, {.whether_late = true});
    return true;
  });
}

void Subscriber::abandon_leaving(Feed& feed) {
  for (const Slot slot : std::exchange(feed.owes_events_of, {})) lost_events_.emplace(feed.node(), slot);
  if (!lost_events_.empty()) retry_soon();
  for (const Key& key : std::exchange(feed.leaving, {})) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end() || key.first != ChannelKind::kShard) continue;
    entry->second.cut_short = true;
    ask_why_cut_short(key, entry->second);
  }
}

// Only a failure excuses the loss of a primary's last messages.
void Subscriber::ask_why_cut_short(const Key& key, Entry& entry) {
  for (const auto& [feed, placement] : entry.feeds) {
    if (placement.confirmed() && feed->ready() && std::exchange(entry.cut_short, false) && !entry.awaited)
      feed->request({"GATEWAY", "HANDED", std::to_string(key_slot(key.second))}, {.whether_late = true});
  }
}

// What a new feed has missed has passed the hubs once its node has caught up with them. A whole feed has
// brought it once its own node has done so after that.
void Subscriber::prove(const Entry& entry, commands::Lanes lanes) {
  for (const auto& young : entry.feeds) {
    if (!is_unproven(young)) continue;
    for (const auto& [feed, placement] : entry.feeds) {
      if (young.second.caught_up_at == kNever ? feed == young.first : placement.whole)
        feed->ask_to_catch_up(lanes);
    }
  }
}

void Subscriber::note_catching_up(Feed& feed, commands::Lanes lanes, Instant since) {
  commands::Lanes next = 0;  // So that one round serves for all that are left.
  for (auto& [key, entry] : entries_) {
    const auto own = entry.feeds.find(&feed);
    if (own == entry.feeds.end() || std::ranges::none_of(entry.feeds, is_unproven)) continue;
    next |= lanes_of(key);
    if ((lanes_of(key) & ~lanes) != 0) continue;
    if (own->second.leads_at <= since + kOverlap)
      own->second.caught_up_at = std::min(own->second.caught_up_at, feed.heard_at());
    for (auto& [other, placement] : entry.feeds)
      placement.whole |= own->second.whole && placement.caught_up_at <= since;
  }
  for (const auto& [key, entry] : entries_) prove(entry, next);
}

// It dials each until that answers, or has failed.
void Subscriber::question_suspects(Instant now) {
  if (suspects_.empty()) return;
  const std::vector<Address> live = map_.nodes();
  std::erase_if(suspects_,
                [&](const auto& suspect) { return !std::ranges::binary_search(live, suspect.first); });
  for (const auto& [node, run] : suspects_) {
    due_ = std::min(due_, now + kLongestPause);
    if (!feeds_.contains(node) && dialler_.is_crowded(node)) continue;
    std::unique_ptr<Feed>& feed = feeds_[node];
    if (!feed) feed = std::make_unique<Feed>(*this, node);
    feed->wanted = true;
    feed->ask_for_run();
  }
}

void Subscriber::take_up(Feed& feed) {
  feed.ask_for_run();
  for (const auto& [key, entry] : entries_) {
    if (entry.feeds.contains(&feed)) feed.ask(key, true);
  }
}

bool Subscriber::settle(Entry& entry, Instant now) {
  const auto is_pending = [&](const auto& placed) {
    return !placed.second.confirmed() && (placed.second.needed || now < entry.awaits_spares_until);
  };
  if (!entry.awaited || !entry.placed || std::ranges::any_of(entry.feeds, is_pending)) return false;
  entry.awaited = false;
  if (--awaited_ == 0) deadline_ = kNever;
  return awaited_ == 0;
}

void Subscriber::place_all(Instant now) {
  const auto is_busy = [&](const auto& feed) { return dialler_.is_busy(feed.first); };
  if (now >= deadline_ && std::ranges::any_of(feeds_, is_busy)) deadline_ = now + dialler_.options.hold_time;
  if (now >= deadline_)
    return user_.on_subscribed("TRYAGAIN The gateway reaches no node for the subscription");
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
    release_held(entry, entry.lead(now));
    subscribed |= settle(entry, now);
  }
  question_suspects(now);
  ask_about_lost_events();
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    const auto each = next++;
    Feed& feed = *each->second;
    // A node that is stopping leaves the map, and still answers.
    if (!feed.leaving.empty() && feed.is_silent(now, kPatience / 2) &&
        !std::ranges::binary_search(map_.nodes(), feed.node()))
      abandon_leaving(feed);
    if (!feed.leaving.empty() && feed.is_silent(now)) user_.on_subscription_broken();
    if (!feed.leaving.empty()) due_ = std::min(due_, now + kLongestPause);
    if (!feed.wanted && feed.leaving.empty()) dialler_.retire(std::move(feeds_.extract(each).mapped()));
  }
  if (subscribed) user_.on_subscribed("");
}

void Subscriber::take(Feed& feed, std::string_view reply) {
  std::string_view left = reply;
  std::array<resp::Token, 3> tokens;  // The header, the word and the channel.
  for (resp::Token& token : tokens) resp::read_token(left, token);
  const bool error = tokens[0].type == resp::Type::kError;
  if (reply.starts_with('>') && tokens[1].text == "lost") return user_.on_subscription_broken();
  if (!error && tokens[1].text.ends_with("message")) {
    const ChannelKind kind = tokens[1].text == "pmessage"   ? ChannelKind::kPattern
                             : tokens[1].text == "smessage" ? ChannelKind::kShard
                                                            : ChannelKind::kPlain;
    const auto entry = entries_.find({kind, std::string(tokens[2].text)});
    // Its command may yet fail, and the client would then take the message for a later command's reply.
    const bool early = entry != entries_.end() && awaited_ > 0 && entry->second.command == command_;
    if (entry == entries_.end() || early) return;
    const bool has_left = feed.leaving.contains(entry->first);
    if (has_left || entry->second.feeds.contains(&feed)) {
      const std::string_view elements = reply.substr(reply.find('\n') + 1);
      const bool has_id = tokens[0].integer > (kind == ChannelKind::kPattern ? 4 : 3);
      resp::Token channel = tokens[2];
      if (kind == ChannelKind::kPattern) resp::read_token(left, channel);
      // A former primary's messages must not follow the new one's.
      if (has_left && entry->second.moved_on && kind == ChannelKind::kShard)
        return user_.on_subscription_broken();
      entry->second.moved_on = !has_left;
      // Events and shard channels' messages have no id, and come from the one node where they happen.
      has_id ? take_message(entry->second, feed, channel.text, tokens[0].integer, elements)
             : user_.on_message(tokens[0].integer, elements);
    }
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
  if (asked.logs_in && error) return lose(feed);
  if (asked.subscribes) feed.set_moving(false);
  if (!asked.subscribes) feed.leaving.erase(asked.key);
  if (asked.whether_late) return tokens[0].integer == 1 ? user_.on_subscription_broken() : void();
  if (asked.after_events_of) {
    const auto owed = feed.owes_events_of.find(*asked.after_events_of);
    if (owed != feed.owes_events_of.end()) feed.owes_events_of.erase(owed);
    return;
  }
  if (asked.whether_caught_up) {
    Feed::Round& round = feed.round;
    round.asking = false;
    round.mark = tokens[0].integer;
    if (round.mark == 0) return note_catching_up(feed, round.lanes, round.since);
    return ++round.answers < kQuickAnswers ? feed.ask_to_catch_up(0) : retry_soon();
  }
  if (asked.for_run) {
    feed.questioned = false;
    feed.run = tokens[0].integer;
    const auto suspect = suspects_.extract(feed.node());
    if (suspect && suspect.mapped() == feed.run) user_.on_subscription_broken();
    return;
  }
  const auto entry = entries_.find(asked.key);
  if (!asked.subscribes || entry == entries_.end() || !entry->second.feeds.contains(&feed)) return;

  if (error && !resp::worth_retrying(reply))
    return entry->second.awaited ? user_.on_subscribed(tokens[0].text) : user_.on_subscription_broken();
  if (error || unasked) {
    drop(entry->second, feed);
    directory_.refresh();
    return retry_soon();
  }
  pause_ = {};
  Placement& placement = entry->second.feeds[&feed];
  // It has left this node and come back before the first answer, so its backlog would come again.
  if (asked.key.first == ChannelKind::kShard && placement.confirmed() && !entry->second.awaited)
    return user_.on_subscription_broken();
  // Its node may have restarted and taken over again since the placement was made.
  const ShardIndex owner = map_.owner(key_slot(asked.key.second));
  entry->second.epoch =
      owner != kNoShard && map_[owner].primary == feed.node() ? map_[owner].epoch : placement.epoch;
  discard_held(entry->second, placement);
  placement.leads_at = feed.heard_at() + kOverlap;
  placement.caught_up_at = kNever;
  // It names the feed's held messages.
  const auto ties = [&](const auto& other) {
    return other.first != &feed && other.second.leads_at == placement.leads_at;
  };
  while (std::ranges::any_of(entry->second.feeds, ties)) placement.leads_at += 1us;
  placement.whole = entry->second.awaited || !is_everywhere(asked.key);
  if (!entry->second.awaited && is_of_events(asked.key.first, asked.key.second))
    feed.ask_whether_late(asked.key);
  prove(entry->second, lanes_of(asked.key));
  ask_why_cut_short(asked.key, entry->second);
  if (settle(entry->second, feed.heard_at())) user_.on_subscribed("");
}

void Subscriber::lose(Feed& feed) {
  for (auto& [key, entry] : entries_) drop(entry, feed);
  dialler_.retire(std::move(feeds_.extract(feed.node()).mapped()));
  retry_soon();
}

void Subscriber::retry_soon() {
  pause_ = std::min(std::max<Duration>(2 * pause_, 5ms), kLongestPause);
  due_ = std::min(due_, dialler_.host.now() + pause_);
}

}  // namespace quorate::gateway
