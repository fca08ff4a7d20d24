// At protocol level 2, carries classic PUBLISH to the nodes that have a subscriber for it, and to no others.
//
// A few primaries act as hubs, and each lane of channels belongs to one of them. A node tells a channel's hub
// when it wants that channel, and every hub when it wants a pattern. A message goes to its hub, and from
// there to those who want it. Its node keeps it until the hub has confirmed that, and sends it again if the
// lane gets another hub or link. A node drops what it has had before.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/routing.h"
#include "node/messages/second_level/hub.h"
#include "node/messages/second_level/late_messages.h"

namespace quorate::node {

class Broadcaster final : LinkUser {
 public:
  using Deliver = std::function<void(std::string_view channel, std::string_view message,
                                     commands::MessageId id, Instant published_at)>;
  using Miss = std::function<void(std::string_view name, bool pattern)>;
  using SeemedDeadSince = std::function<bool(Instant then)>;

  // `miss` hears of a channel or pattern whose messages may have been lost on their way to this node.
  Broadcaster(Links& links, Stats& stats, Deliver deliver, Miss miss, SeemedDeadSince seemed_dead_since);
  ~Broadcaster();

  void update(const cluster::Routing& routing);
  // Comes before publish(). False if the message must be dropped.
  bool admit(Instant made_at);
  void publish(std::string_view channel, std::string_view message, commands::MessageId id);
  void tell_of_loss(std::string_view channel, Instant made_at);
  // Whether the hubs have had all of its messages, and word of those that it has given up.
  bool flushed();
  // As commands::Host has it. It does not wait for a hub that has long been silent.
  std::uint64_t undelivered(std::uint64_t through);
  // As commands::Host has it.
  std::uint64_t unheard(commands::Lanes lanes, std::uint64_t epochs, std::uint64_t mark);
  // Returns true if they are its first.
  bool set_interest(std::string_view name, bool pattern, std::size_t subscribers);
  // Whether every hub that can be reached knows all that this node wants.
  bool settled() const;
  const Hub& hub() const { return hub_; }
  commands::Lanes published_lanes() const { return published_lanes_; }
  bool has_heard_of_rise() const { return has_heard_of_rise_; }
  // Call it every turn. Returns when it is next due.
  Instant tick(Instant now);

 private:
  using Names = std::map<std::string, std::size_t, std::less<>>;  // With their numbers of subscribers.
  using LaneSet = std::array<bool, commands::kMessageLanes>;
  struct Uplink {
    LinkId link;
    std::size_t unanswered = 0;
  };
  struct Unconfirmed {
    std::size_t bytes() const { return sizeof *this + channel.size() + text.size(); }

    std::string channel;
    std::string text;
    commands::MessageId id;
    Instant published_at;
    std::optional<messages::Primacy> from;
    LinkId link;              // Of its last send,
    std::uint64_t probe = 0;  // and the probe that follows it there.
  };
  // A hub with no port is missing.
  struct Lane {
    bool listens_at(const Address& node) const { return node == hub || former.contains(node); }
    // Its slot has no owner for a moment as it moves.
    bool is_unused() const { return hub.port == 0 && former.empty(); }

    Address hub;
    Epoch epoch;                        // Of the hub's shard.
    std::map<Address, Instant> former;  // Hubs at which it still listens, and until when.
    // Messages go here. Until the other nodes have had time to listen at the hub, it is a former one or none.
    Address outlet;
    Instant switch_at = kNever;
    std::deque<Unconfirmed> unconfirmed;
    std::size_t unconfirmed_bytes = 0;
    Unconfirmed last_unkept;  // With no text. It was sent, and there was no room to keep it.
    // Channels with unconfirmed messages that are no longer kept, and the link and probe of the last. If
    // those do not arrive, their subscribers are closed.
    std::map<std::string, std::pair<LinkId, std::uint64_t>> given_up;
    // The last message of each channel that the outlet confirmed without some node's receipt, and when.
    std::map<std::string, commands::MessageId> partly_confirmed;
    Instant partly_confirmed_at;
    bool untold = false;  // Some of those were never sent, so their notices need not wait for a new link.
  };
  // The numbers of one origin's messages in one lane. A hub confirms a message without waiting long for a
  // node that lags, so the next hub may start past what is still on its way from the last.
  struct Received {
    LinkId link;                    // That brought the latest.
    std::uint64_t last_before = 0;  // None between these two has come.
    std::uint64_t first_on_link = 0;
    std::uint64_t latest = 0;
  };

  std::size_t on_link_input(LinkId link, std::string_view bytes) override;
  void on_link_closed(LinkId link) override;
  void take(Uplink& uplink, const messages::Frame& frame);
  void take_echo(LinkId link, bool partial);
  void take_dropped(const messages::Dropped& dropped);
  void tell_of_partly_confirmed(Lane& lane, Instant now);
  void take_as_hub(LinkId link, const messages::Frame& frame, std::string_view bytes);
  void miss(const LaneSet& missed);
  bool wants_any() const { return !wanted_[0].empty() || !wanted_[1].empty(); }

  std::set<Address> hubs_for(std::string_view name, bool pattern) const;
  Uplink* uplink_to(const Address& hub);
  void tell(Uplink& uplink, std::string_view name, bool pattern, std::size_t subscribers,
            bool resumed = false);
  void tell_lane(const Address& hub, std::size_t lane, bool wanted);
  bool leads_to_hub(LinkId link, const Lane& lane) const;
  void take_message(LinkId link, const messages::FullMessage& full);
  void send(const Lane& lane, Unconfirmed& message, Instant now);
  void step_down(bool handed_over, Instant now);
  void give_up(Lane& lane, const Unconfirmed& message);
  static void note_given_up(Lane& lane, const std::string& channel, LinkId link, std::uint64_t probe);
  void tell_of_given_up(Lane& lane);
  void forget_arrived(Lane& lane);
  void lose_outlet(Lane& lane, Instant now);
  void forget_confirmed(Lane& lane, Instant now);
  Instant confirm(Instant now);
  Instant follow_hubs(Instant now);

  Links& links_;
  Stats& stats_;
  Deliver deliver_;
  Miss miss_;
  SeemedDeadSince seemed_dead_since_;
  messages::Sender sender_;
  Hub hub_{sender_};
  Receipts receipts_;
  LateMessages late_;
  Address self_;
  commands::Lanes published_lanes_ = 0;
  bool has_heard_of_rise_ = false;
  std::array<Lane, commands::kMessageLanes> lanes_;
  std::map<Address, Uplink> uplinks_;
  std::array<Names, 2> wanted_;  // Channels, then patterns.
  Instant redial_at_ = kNever;
  Instant confirm_at_ = kNever;
  std::optional<ShardId> leads_;
  std::uint64_t last_published_ = 0;
  Instant deposed_at_ = Instant::min();
  bool changing_ = false;  // Some lane has a former hub, or an outlet that is not its hub.
  absl::flat_hash_map<std::pair<std::uint64_t, std::size_t>, Received> received_;  // By origin and lane.
};

}  // namespace quorate::node
