// Who on this node subscribes to what.
#pragma once

#include <array>
#include <string_view>

#include "base/slots.h"
#include "commands/host.h"
#include "commands/session.h"
#include "commands/string_map.h"

namespace quorate::commands {

enum ChannelKind : std::uint8_t {
  kPlainChannel,
  kChannelPattern,
  kShardChannel,
  // A gateway's, which bring only this node's notifications. No hub knows of them.
  kEventPattern,
  kEventChannel,
  // Those of a gateway's listener. The hub sends their messages, so they are here for rights and memory.
  kHubChannel,
  kHubPattern,
  kSubscriptionKinds,
};

// The command whose right a subscription needs.
constexpr std::string_view verb_of(ChannelKind kind) {
  return kind == kShardChannel                                                     ? "ssubscribe"
         : kind == kChannelPattern || kind == kEventPattern || kind == kHubPattern ? "psubscribe"
                                                                                   : "subscribe";
}

// How a hub's frame goes to a gateway.
resp::Buffer push_of_frame(std::string_view frame);

// By kind and name: for how many more clients than one a gateway's subscription stands.
using Others = std::array<StringMap<std::size_t>, kSubscriptionKinds>;

struct Subscriptions {
  std::array<StringSet, kSubscriptionKinds> names;
  std::unique_ptr<Others> others;
  std::size_t bytes = 0;
  Instant since;
};

class Channels {
 public:
  using Subscribers = absl::flat_hash_set<Session*>;

  class Outlet {
   public:
    virtual ~Outlet() = default;
    virtual void push(Session& session, std::string_view message) = 0;
  };

  Channels(Outlet& outlet, Host& host) : outlet_(outlet), host_(host) {}

  // About how much memory one subscription takes at a node.
  static std::size_t bytes_for(ChannelKind kind, std::string_view name);

  void add(Session& session, ChannelKind kind, std::string_view name);
  void remove(Session& session, ChannelKind kind, std::string_view name);
  void remove_all(Session& session, ChannelKind kind);
  // The gateway's subscription, if it has one, stands for this many more clients than one.
  void share(Session& session, ChannelKind kind, std::string_view name, std::size_t others);
  // These write the confirmations that the client expects.
  void subscribe(Session& session, ChannelKind kind, std::string_view name, resp::Writer& reply);
  void unsubscribe(Session& session, ChannelKind kind, std::string_view name, resp::Writer& reply);
  void unsubscribe_all(Session& session, ChannelKind kind, resp::Writer& reply);

  void forget(Session& session);
  // Tells the subscribers of shard channels in other slots that they are unsubscribed.
  void end_shard_channels_outside(const SlotSet& slots);

  // Those who have subscribed since `published_at` are left out: they may have had it on an earlier
  // connection.
  void publish(std::string_view channel, std::string_view message, MessageId id,
               Instant published_at = kNever);
  // Closes those who may have missed a message of this channel or pattern. `for_good` tells a gateway that no
  // other node has it, so that it does not take the end of its link for this node's failure.
  void disconnect_audience(ChannelKind kind, std::string_view name, bool for_good);
  void disconnect(const Subscribers& subscribers, bool for_good);
  void disconnect_all();
  void publish_to_shard(std::string_view channel, std::string_view message);
  // How many subscriptions such a message would reach.
  std::size_t audience(std::string_view channel, bool shard) const;
  // For the kinds that clients know. The clients of gateways that listen here count too.
  std::size_t subscribers_of(ChannelKind kind, std::string_view name) const;
  std::vector<std::string_view> names(ChannelKind kind) const;
  bool wants_event(std::string_view channel) const;
  // Notifications are on. A gateway's link that listens to a pattern of them is told so with this push.
  static constexpr std::string_view kNotifying = ">1\r\n$9\r\nnotifying\r\n";
  void note_events();
  bool has_had_events() const { return has_had_events_; }

  const StringMap<Subscribers>& all(ChannelKind kind) const { return subscribers_[kind]; }

 private:
  void announce(ChannelKind kind, std::string_view name, std::size_t subscribers);
  void send(const Subscribers& subscribers, std::initializer_list<std::string_view> message,
            MessageId id = {}, Instant published_at = kNever);

  Outlet& outlet_;
  Host& host_;
  std::array<StringMap<Subscribers>, kSubscriptionKinds> subscribers_;
  Others others_;  // Of all sessions.
  bool has_had_events_ = false;
};

}  // namespace quorate::commands
