// Brings keyspace notifications. Each primary has only its own, so every topic is held at every node, ahead
// of any take-over. A topic's clients are closed unless each primary of its slots has been heard from its
// first event to its last.
//
// A pattern such as * may match notifications by chance. Its clients are spared until some node is seen to
// have notifications on.
#pragma once

#include "gateway/listening/feed.h"

namespace quorate::gateway {

class EventFeeds final : Feed::User {
 public:
  explicit EventFeeds(const FeedParts& parts) : parts_(parts) {}
  ~EventFeeds();

  // The topic now has this many clients. The claim lasts until its primaries send its events.
  void want(const Topic& topic, std::size_t clients, const Claim& claim);
  void follow_map(Instant now);
  void tick(Instant now);
  bool is_idle() const { return held_.empty(); }

 private:
  using Serial = std::uint64_t;  // Numbers the topics in the order in which each feed is asked for them.

  struct Held {
    Serial serial;
    bool established = false;  // Its clients are owed every event.
    Instant since;
    std::vector<Claim> claims;
  };
  struct Node {
    std::unique_ptr<Feed> feed;
    Backoff backoff;
    Serial confirmed = 0;
    bool listed = false;
    bool serves = false;
    bool notifying = false;  // It has had notifications on in its present run.
    SlotSet slots;
    SlotSet owed;  // It has left them, and has not answered since.
    std::size_t questions = 0;
    Instant deaf_since = kNever;
  };
  struct Holding {
    Address primary;
    std::int64_t epoch = 0;
    SlotSet slots;
  };

  void on_push(Feed& feed, const Feed::Push& push) override;
  void on_lost(Feed& feed, std::optional<std::string_view> denial) override;

  void dial(const Address& address, Node& node, Instant now);
  void subscribe(Node& node, const Topic& topic, Serial serial);
  void take_answer(Node& node, const Topic& topic, Serial serial, std::string_view reply);
  void await_last_events(const Holding& left);
  void check_succession(const Holding& gained);
  bool is_heard(const Topic& topic, Serial serial) const;
  bool is_sole_source(const Address& node, Slot slot) const;
  bool is_in_order(const Address& node, Slot slot);
  void settle(Instant now);
  void miss(const Address& node, const SlotSet& slots);
  void miss(const Topic& topic, Held& held);

  const FeedParts& parts_;
  std::map<Topic, Held> held_;
  std::set<Topic> waiting_;  // They are not established.
  Serial serials_ = 0;
  std::map<Address, Node> nodes_;
  std::vector<Holding> holdings_;  // By shard.
  std::vector<Holding> departed_;  // Slots whose next primary is not known yet.
  std::map<Slot, Address> ahead_;  // Who has sent a slot's events before its former primary's last word.
  bool notifying_ = false;         // Any node has been.
  std::set<Address> unheard_;      // Primaries for whose silence clients have been spared.
};

}  // namespace quorate::gateway
