// One of a subscriber's links, and what the subscriber's own files share.
#pragma once

#include <algorithm>
#include <deque>

#include "gateway/clients/subscriber.h"

namespace quorate::gateway {

inline constexpr std::string_view kSubscribe[] = {"subscribe", "psubscribe", "ssubscribe"};
inline constexpr std::string_view kUnsubscribe[] = {"unsubscribe", "punsubscribe", "sunsubscribe"};
inline constexpr Duration kLongestFeedPause = 250ms;
// For an answer that would show that a subscription has no gap, or for a link that it cannot do without.
inline constexpr Duration kFeedPatience = 2s;

inline std::size_t index_of(ChannelKind kind) { return static_cast<std::size_t>(kind); }

// Any node has its messages.
inline bool is_everywhere(const std::pair<ChannelKind, std::string>& key) {
  return key.first != ChannelKind::kShard && !is_of_events(key.first, key.second);
}

// Of the primary that it needs, if not any will do.
inline std::optional<Slot> slot_of(const std::pair<ChannelKind, std::string>& key) {
  constexpr std::string_view kOfOneKey = "__keyspace@0__:";
  const auto& [kind, name] = key;
  if (kind == ChannelKind::kPlain && name.starts_with(kOfOneKey))
    return key_slot(name.substr(kOfOneKey.size()));
  const bool tagged = kind == ChannelKind::kPlain && has_hash_tag(name) && !is_of_events(kind, name);
  return tagged || kind == ChannelKind::kShard ? std::optional(key_slot(name)) : std::nullopt;
}

// Each command on it names one channel, and so has one reply.
class Subscriber::Feed final : public Link {
 public:
  struct Asked {
    Key key;
    bool subscribes;
    bool logs_in = false;
    bool for_run = false;
    bool for_places = false;
    bool for_messages = false;
    bool whether_late = false;
    std::optional<Slot> after_events_of;
  };

  // Messages for which the client waits, in order to unsubscribe.
  struct Debt {
    commands::Lanes lanes = 0;  // None for those of shard channels.
    std::int64_t mark = 0;      // As GATEWAY HEARD has it.
    bool asked = false;
  };

  Feed(Subscriber& subscriber, const Address& node)
      : Link(subscriber.dialler_, node, subscriber.login_, resp::Protocol::kResp3, false, nullptr,
             subscriber.owner_.stale_reads),
        subscriber_(subscriber) {
    all_[number()] = subscriber.owner_.id;
  }
  ~Feed() override {
    all_.erase(number());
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

  bool is_silent(Instant now, Duration patience = kFeedPatience) const {
    return !asked.empty() && now > std::max(owes_since_, heard_at()) + patience &&
           !subscriber_.dialler_.is_busy(node());
  }

  void ask(const Key& key, bool subscribes) {
    if (!ready()) return;
    if (key.first == ChannelKind::kEvents)
      return request({"GATEWAY", subscribes ? "ESUBSCRIBE" : "EUNSUBSCRIBE", key.second}, {key, subscribes});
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

  // The last answer comes behind the messages that it owes.
  void ask_for_messages() {
    if (!debt || !ready() || std::exchange(asked_for_messages, true)) return;
    debt->asked = true;
    if (debt->lanes == 0) return request({"GATEWAY", "RUN"}, {.for_messages = true});
    request({"GATEWAY", "HEARD", std::to_string(debt->lanes), "0", std::to_string(debt->mark)},
            {.for_messages = true});
  }

  // Once its node has confirmed a twin: that node has had no notifications in this run.
  bool is_mute() const { return !notifying; }

  void ask_for_places(const Key& key) {
    request({"GATEWAY", "COVERED", kSubscribe[index_of(key.first)], key.second},
            {.key = key, .for_places = true});
  }

  // The subscription has just come to this node, which may have had events for it already.
  void ask_whether_late(const Key& key) {
    const std::optional<Slot> slot = slot_of(key);
    request({"GATEWAY", "SERVED", slot ? std::to_string(*slot) : "-1"}, {.whether_late = true});
  }

  std::deque<Asked> asked;
  bool questioned = false;
  std::optional<Debt> debt;
  bool asked_for_messages = false;
  bool notifying = false;
  std::set<Key> leaving;  // They have moved to another primary, and this node has yet to confirm their end.
  Instant left_at;        // When the first of those moved.
  bool wanted = true;
  Eviction eviction;
  std::multiset<Slot> owes_events_of;  // Its node has ceased to serve them, and has not answered since.

 private:
  void on_ready() override { subscriber_.take_up(*this); }
  void on_reply(std::string_view reply) override { subscriber_.take(*this, reply); }
  std::uint64_t recipient(std::string_view /*beginning*/) const override { return subscriber_.owner_.id; }
  void on_lost(std::string_view why, bool denied) override {
    subscriber_.note_break(*this);
    subscriber_.lose(*this);
    if (denied)
      subscriber_.awaited_ > 0 ? subscriber_.user_.on_subscribed(why)
                               : subscriber_.user_.on_subscription_broken();
  }

  Subscriber& subscriber_;
  std::map<std::uint64_t, std::uint64_t>& all_ = subscriber_.dialler_.subscriber_links;
  std::map<Address, std::size_t>& moving_feeds_ = subscriber_.dialler_.moving_feeds;
  bool moving_ = false;
  Instant owes_since_;
};

}  // namespace quorate::gateway
