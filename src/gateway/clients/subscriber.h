// One client's subscriptions. It holds them on links of its own, and makes them again wherever their node has
// been replaced. One that any node can serve is held at two, so that it misses nothing while either moves.
// It is closed unless, at every moment, one of those links is known to go on from the last message that it
// had.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "commands/publisher_order.h"
#include "gateway/core/directory.h"
#include "messaging/gap_detector.h"

namespace quorate::gateway {

// A pattern such as *:expired may match both classic messages, which any node has, and notifications, which
// each primary has for itself. It is therefore held twice, and its twin for the notifications is a kEvents.
enum class ChannelKind : std::uint8_t { kPlain, kPattern, kShard, kEvents };

// A plain channel with a hash tag is published and heard at its slot's primary.
inline bool has_hash_tag(std::string_view channel) {
  const std::size_t open = channel.find('{');
  const std::size_t close = channel.find('}', open);
  return close != std::string_view::npos && close != open + 1;
}

inline bool is_of_events(ChannelKind kind, std::string_view name) {
  return kind == ChannelKind::kEvents || (kind != ChannelKind::kShard && name.starts_with("__key"));
}

class Subscriber;

// While no node has ever had notifications on, one of a gateway's subscribers holds its twins at every node,
// and the others' twins rest, with no links. Those others are closed if a node turns notifications on.
// A node answers for its whole run, so a new lookout makes up for the time in which there was none.
struct Lookout {
  const Subscriber* holder = nullptr;
  bool found_all_mute = false;  // This holder has.
  bool found_events = false;    // Any subscriber has.
};

class Subscriber {
 public:
  class User {
   public:
    virtual void on_message(std::int64_t count, std::string_view elements) = 0;  // Encoded.
    // All that add() was given is in force, or else `error` is not empty.
    virtual void on_subscribed(std::string_view error) = 0;
    // A node refuses a subscription that was once allowed, or messages may have been lost with a link.
    virtual void on_subscription_broken() = 0;

   protected:
    ~User() = default;
  };

  // Closes another user's subscriber. It waits until a node has accepted the subscription that needs the
  // link.
  using Eviction = std::function<void()>;
  // The client whose subscriptions they are.
  struct Owner {
    std::uint64_t id;
    // For when no link is free. If it gives an eviction, this one's user is below its share, and may open
    // one.
    std::function<Eviction()> claim_link;
    Lookout& lookout;          // The gateway's.
    bool stale_reads = false;  // Only then may it listen at a standby.
  };

  Subscriber(Dialler& dialler, const ShardMap& map, Directory& directory, std::shared_ptr<Login> login,
             User& user, Owner owner);
  ~Subscriber();

  // Each returns whether it changed anything.
  bool add(ChannelKind kind, std::string_view name);
  bool remove(ChannelKind kind, std::string_view name);

  // Whether the client has had all that was published under these names before its request at this
  // position. If not, on_subscribed() says when it has.
  bool catch_up(ChannelKind kind, const std::vector<std::string>& names, std::uint64_t position);

  // Its subscriptions stay, as at a node. Those that are made from now on are this user's.
  void log_in(std::shared_ptr<Login> login);

  std::vector<std::string> names(ChannelKind kind) const;
  std::size_t count(ChannelKind kind) const { return counts_[static_cast<std::size_t>(kind)]; }
  bool empty() const { return entries_.empty(); }
  std::size_t bytes() const { return bytes_ + held_bytes_; }

  // Call it when the map has changed, and at due().
  void place_all(Instant now);
  // Call it often. It ends the links whose nodes have long been silent.
  void end_silent_feeds(Instant now);
  // Call it often too. It takes the place of a lookout that has left, and acts on what that has found.
  void share_lookout();
  Instant due() const { return has_spares_ && is_short_of_links() ? Instant::min() : due_; }
  // Nodes that it needs, and has not dialled because they are crowded.
  const std::set<Address>& awaits_room_at() const { return awaits_room_at_; }

  // Once its client has published: the shards that may keep a message of it which no hub has yet.
  std::optional<std::set<ShardIndex>> published_at;

 private:
  static constexpr std::size_t kOverhead = 128;  // Of each thing that it keeps.

  class Feed;
  using Key = std::pair<ChannelKind, std::string>;
  // A node on which a subscription is held.
  struct Source {
    Address node;
    bool needed;  // The client waits for its confirmation.
    std::optional<Slot> events_of;
    bool publishes = false;  // It is serving, and no other node has its messages.
  };
  struct Message {
    commands::MessageId id;
    Instant made_at;  // Or earlier, in real time.
    messaging::Lane lane;
    std::int64_t count;
    std::size_t channel;  // Its hash.
  };
  struct Held {
    Message message;
    std::string elements;
    Instant since;
  };
  struct Placement {
    // In each of these lanes, the client has had all that came before the feed's start.
    bool is_whole(commands::Lanes lanes) const { return (lanes & ~joined) == 0; }

    bool needed = false;
    bool confirmed = false;
    commands::Lanes joined = 0;
    // A feed joins each lane midway, no later than this. Its messages are held until the others have got
    // there.
    std::array<std::optional<messaging::Place>, commands::kMessageLanes> start;
    std::vector<Held> held;
    bool asking = false;            // How far its node has got.
    int answers = 0;                // To that, since a feed began.
    bool located = false;           // It has had one.
    std::optional<Slot> events_of;  // One of its node's slots, if it is needed for their events.
    std::int64_t epoch = 0;         // Of its slot's shard, when it was made.
  };
  // An order by address would differ between runs of the simulator.
  struct OldestFirst {
    bool operator()(const Feed* left, const Feed* right) const;
  };
  using Placements = std::map<Feed*, Placement, OldestFirst>;
  struct Entry {
    bool has_whole_feed() const;

    commands::Lanes lanes = 0;  // That can bring it messages.
    Placements feeds;           // It has been asked for on those that are ready.
    bool placed = false;        // It has every feed that it needs.
    bool starved = false;       // It needs a link, and none is free.
    bool awaited = true;
    Instant awaits_spares_until;
    Instant stranded_since = kNever;  // It is whole only at nodes that have left the map, and may be cut off.
    Instant starved_since = kNever;
    Instant deaf_since = kNever;  // It is not in force at some node that publishes.
    std::int64_t epoch = 0;       // Of its latest placement that was confirmed.
    bool moved_on = false;        // Since it last left a primary, the new one has brought a message.
    std::uint64_t command = 0;    // The one that added it.
    std::size_t bytes = 0;        // As they were counted then.
    Instant since;                // In real time.
    commands::Lanes begun = 0;    // The client has had a message of these, and so must have all that follow.
    std::array<messaging::GapDetector, commands::kMessageLanes> heard;
    commands::PublisherOrder order{800};  // A node that joined late has not seen the earlier turns.
  };

  std::vector<Source> sources_of(const Key& key) const;
  std::size_t bytes_for(const Key& key) const;
  bool is_short_of_links() const;
  bool may_have_link(const Address& node, bool needed, Eviction& eviction);
  void place(const Key& key, Entry& entry, Instant now);
  void bridge(Entry& entry, Placements& kept, bool complete, Instant now);
  void withdraw(const Key& key, Entry& entry);
  void drop(Entry& entry, Feed& feed);
  void note_break(Feed& feed);
  void await_last_events(Feed& feed, Placement& placement);
  void miss_events(const Feed& feed);
  void abandon_leaving(Feed& feed);
  void close_if_deaf(Entry& entry, const std::vector<Source>& sources, Instant now);
  // Its command may yet fail, and the client would then take a message for a later command's reply.
  bool is_early(const Entry& entry) const { return awaited_ > 0 && entry.command == command_; }
  void take_up(Feed& feed);
  // Returns whether the client's wait has just ended.
  bool settle(const Key& key, Entry& entry, Instant now);
  void take(Feed& feed, std::string_view reply);
  void lose(Feed& feed);
  void retry_soon();
  void give_up();

  void leave_lookout();
  bool rests(const Key& key) const { return resting_ && key.first == ChannelKind::kEvents; }

  // In catching_up.cpp.
  void pursue_messages(Instant now);
  void take_mark(Feed& feed, std::int64_t mark);
  void end_catching_up();

  // In messages.cpp.
  void take_message(Entry& entry, Feed& feed, std::string_view channel, std::int64_t count,
                    std::string_view elements);
  void locate_feeds(const Key& key, Entry& entry);
  void take_places(const Key& key, Entry& entry, Placement& placement, std::string_view places);
  void join_feeds(Entry& entry);
  void discard_held(Placement& gone);
  void close_if_held_too_long(const Entry& entry, Instant now);
  void deliver(Entry& entry, const Message& message, std::string_view elements);

  Dialler& dialler_;
  const ShardMap& map_;
  Directory& directory_;
  std::shared_ptr<Login> login_;
  User& user_;
  const Owner owner_;
  std::map<Key, Entry> entries_;
  std::map<Address, std::unique_ptr<Feed>> feeds_;
  std::set<Address> unheard_;  // Primaries that were mute when their links ended, and have not said so since.
  std::set<Address> awaits_room_at_;
  std::array<std::size_t, 4> counts_{};
  std::size_t bytes_ = 0;
  std::size_t held_bytes_ = 0;
  std::size_t awaited_ = 0;
  std::uint64_t command_ = 0;  // Numbers the client's commands that wait.
  Instant deadline_ = kNever;  // For those awaited.
  Instant due_ = kNever;
  Duration pause_{};
  std::optional<std::uint64_t> caught_up_for_;
  Instant catching_up_until_ = kNever;
  bool has_spares_ = false;
  bool resting_ = false;
  bool has_rested_ = false;  // Since it last found all nodes mute itself.
};

}  // namespace quorate::gateway
