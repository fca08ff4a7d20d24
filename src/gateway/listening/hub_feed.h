// Brings classic messages straight from the hub, on one link. It is a messaging::Listener, as a node has, so
// it resumes from its place after any change of hub or link, or closes its subscribers (P2). Its marks are
// real times.
#pragma once

#include "commands/publisher_order.h"
#include "gateway/listening/feed.h"
#include "messaging/listener.h"

namespace quorate::gateway {

class HubFeed final : messaging::ListenerHost, Feed::User {
 public:
  HubFeed(const FeedParts& parts, messaging::ListenerId id);
  ~HubFeed() override { parts_.dialler.retire(std::move(feed_)); }

  // The topic now has this many clients. The claim lasts until the hub counts them, or has long been silent.
  Mark want(const Topic& topic, std::size_t clients, const Claim& claim);
  // The claim lasts until all that the hub has confirmed has come.
  void catch_up(const Claim& claim);
  void follow_map(Instant now);
  void close_subscribers() { listener_.close_subscribers(); }
  void tick(Instant now);
  bool is_idle() const { return listener_.is_idle(); }

 private:
  messaging::LinkId connect(const Address& node) override;
  void send(messaging::LinkId link, std::string_view frame) override;
  std::size_t unsent(messaging::LinkId /*link*/) const override { return 0; }
  void close(messaging::LinkId /*link*/) override { parts_.dialler.retire(std::move(feed_)); }
  void deliver(const messaging::Post& post, messaging::Place place, Instant made_at) override;
  void miss(std::string_view name, bool pattern) override;
  void settle(messaging::Ticket ticket, bool /*succeeded*/) override { claims_.erase(ticket.reply); }
  void on_push(Feed& feed, const Feed::Push& push) override;
  void on_lost(Feed& feed, std::optional<std::string_view> denial) override;

  void turn_if(messaging::LaneSet changed, Instant now);

  const FeedParts& parts_;
  messaging::Serial serials_ = 0;
  messaging::Wires wires_{*this};
  messaging::Listener listener_{*this, wires_, messaging::kCommonLane, serials_};
  messaging::LinkId link_;
  std::unique_ptr<Feed> feed_;
  std::map<std::uint64_t, Claim> claims_;  // By their tickets.
  std::uint64_t last_ticket_ = 0;
  std::deque<std::pair<messaging::Serial, Claim>> catching_up_;
  commands::PublisherOrder order_;
};

}  // namespace quorate::gateway
