// A gateway listens once for all the clients of one login, and passes each message on to those who want it.
// So its links do not grow with its subscribers. docs/dev/design-messages.md has the rules.
#pragma once

#include "gateway/listening/event_feeds.h"
#include "gateway/listening/hub_feed.h"
#include "gateway/listening/plain_feeds.h"
#include "gateway/listening/shard_feeds.h"

namespace quorate::gateway {

// The subscriptions of one login.
class Audience {
 public:
  Audience(Dialler& dialler, const ShardMap& map, Directory& directory, std::shared_ptr<Login> login,
           bool stale_reads, bool& stirred, messaging::ListenerId id);

  void add(const Topic& topic, std::uint64_t client, Member& member, const Claim& claim);
  void remove(const Topic& topic, std::uint64_t client, const Claim& claim);
  // The claim lasts until the topic's messages that are confirmed by now have come.
  void catch_up(const Topic& topic, const Claim& claim);

  void follow_map(Instant now);
  void close_classic_subscribers() { hub_.close_subscribers(); }
  // Returns false once it has long been of no use.
  bool tick(Instant now);

 private:
  Mark want(const Topic& topic, std::size_t clients, const Claim& claim);

  Topics topics_;
  const FeedParts parts_;
  HubFeed hub_;
  ShardFeeds shards_{parts_};
  std::optional<EventFeeds> events_;
  std::optional<PlainFeeds> plain_;  // It stands in for those three.
  Instant unused_since_ = kNever;
};

class Listening {
 public:
  // A client's command that waits for the feeds.
  class Waiter {
   public:
    virtual void end_wait(std::string_view error) = 0;
    virtual void give_up_wait() = 0;

   protected:
    ~Waiter() = default;
  };

  Listening(Dialler& dialler, const ShardMap& map, Directory& directory);

  // It lasts for as long as it has a subscription.
  Audience& audience_of(const std::shared_ptr<Login>& login, bool stale_reads, std::uint64_t client);

  // The waiter hears in a later turn that the claim has been dropped, or else that its time is up.
  std::pair<std::uint64_t, Claim> begin_wait(Waiter& waiter, Duration patience);
  void fail_wait(std::uint64_t wait, std::string_view error) { ended_->emplace_back(wait, error); }
  void forget_wait(std::uint64_t wait) { waits_.erase(wait); }

  // Returns when it is next due.
  Instant turn(Instant now);
  std::size_t nodes() const { return map_.nodes().size(); }
  bool has_work() const { return stirred_ || !ended_->empty(); }

  bool hub_is_slow = false;  // It has left the last question about its roster unanswered.

 private:
  struct Wait {
    Waiter* waiter;
    Instant until;
  };
  // A login, whether it reads at a standby, and at protocol level 4 its one client.
  using Key = std::tuple<std::string, std::string, bool, std::uint64_t>;
  using Ended = std::vector<std::pair<std::uint64_t, std::string>>;  // With their errors.

  bool take_losses(Instant now);
  void give_up_waits(Instant now);

  Dialler& dialler_;
  const ShardMap& map_;
  Directory& directory_;
  Random random_;
  const std::shared_ptr<Ended> ended_ = std::make_shared<Ended>();  // A retired link may hold a claim.
  std::map<std::uint64_t, Wait> waits_;
  std::uint64_t last_wait_ = 0;
  bool stirred_ = false;
  std::map<Key, Audience> audiences_;
  std::uint64_t followed_version_ = 0;
  std::uint64_t recoveries_ = 0;
  std::map<ShardIndex, Instant> too_long_down_at_;
  Instant due_ = Instant::min();
};

}  // namespace quorate::gateway
