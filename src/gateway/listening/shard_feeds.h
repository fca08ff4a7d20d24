// Brings shard channels' messages, on one link to each primary that has such a channel. A subscription
// follows its slot, and the new primary first sends what it has published meanwhile. A channel's clients are
// closed unless the former primary has had its last word. Its marks number the changes to a channel's
// clients.
#pragma once

#include "gateway/listening/feed.h"

namespace quorate::gateway {

class ShardFeeds final : Feed::User {
 public:
  explicit ShardFeeds(const FeedParts& parts) : parts_(parts) {}
  ~ShardFeeds();

  // The channel now has this many clients. The claim lasts until its primary counts them, and has sent all
  // that was published before.
  Mark want(const std::string& channel, std::size_t clients, const Claim& claim);
  void follow_map(Instant now);
  void tick(Instant now);

 private:
  // A former primary's feed, which may still bring messages.
  struct Former {
    Feed* feed;
    bool overtaken = false;  // A later primary's message has been delivered.
  };
  struct Channel {
    std::size_t clients = 0;
    Feed* feed = nullptr;
    std::uint64_t attempt = 0;  // Names its subscription on that feed.
    bool confirmed = false;
    bool established = false;     // Its clients are owed every message.
    std::int64_t epoch = 0;       // Of its shard, where it was last confirmed.
    std::vector<Former> formers;  // The oldest first.
    Instant deaf_since = kNever;
    std::optional<Address> awaited_at;  // This gateway's messages for that node wait meanwhile.
    Mark changed = 0;
    Mark shared = 0;  // The node has answered for the changes up to here.
    bool sharing = false;
    std::deque<std::pair<Mark, Claim>> claims;
  };
  struct Node {
    std::unique_ptr<Feed> feed;
    Backoff backoff;
  };

  void on_push(Feed& feed, const Feed::Push& push) override;
  void on_lost(Feed& feed, std::optional<std::string_view> denial) override;

  void place(const std::string& name, Channel& channel, Instant now);
  void subscribe(const std::string& name, Channel& channel, const Shard& shard);
  void take_answer(const std::string& name, Channel& channel, std::string_view reply, std::int64_t epoch);
  void share(const std::string& name, Channel& channel);
  void leave(const std::string& name, Channel& channel);
  void detach(const std::string& name, Channel& channel);
  void await_at(Channel& channel, std::optional<Address> node);
  void miss(const std::string& name, Channel& channel);
  // Null unless the channel still has that subscription.
  Channel* find(const std::string& name, std::uint64_t attempt);
  void retire_unused();

  const FeedParts& parts_;
  std::map<std::string, Channel, std::less<>> channels_;
  std::set<std::string> unsettled_;  // They are not confirmed, or have a former feed.
  std::map<Address, Node> nodes_;
  std::uint64_t attempts_ = 0;
  Instant retire_at_;
};

}  // namespace quorate::gateway
