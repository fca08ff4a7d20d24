// For protocol level 4, whose nodes know nothing of shared links. It holds one client's subscriptions as a
// client would, and closes that client whenever a link ends or a primary that it needs changes.
#pragma once

#include "gateway/listening/feed.h"

namespace quorate::gateway {

class PlainFeeds final : Feed::User {
 public:
  explicit PlainFeeds(const FeedParts& parts) : parts_(parts) {}
  ~PlainFeeds();

  void want(const Topic& topic, bool subscribes, const Claim& claim);
  void follow_map();
  void tick(Instant now);

 private:
  struct Use {
    Address primary;
    SlotSet slots;
    bool serves;

    friend bool operator==(const Use&, const Use&) = default;
  };

  void on_push(Feed& feed, const Feed::Push& push) override;
  void on_lost(Feed& feed, std::optional<std::string_view> denial) override;

  Use use_of(ShardIndex shard) const;
  void ask(const Address& node, const Topic& topic, bool only_events, bool subscribes, const Claim& claim);

  const FeedParts& parts_;
  std::map<Address, std::unique_ptr<Feed>> feeds_;
  std::optional<Address> home_;  // It brings the classic messages.
  std::map<ShardIndex, Use> used_;
};

}  // namespace quorate::gateway
