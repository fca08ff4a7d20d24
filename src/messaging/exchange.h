// A node's part in classic publishing: a Publisher and a Listener for each lane, a Hub for each lane whose
// slot it serves, and its shard's Outbox. It is a plain state machine, with no socket, clock or thread, and
// the references that it is given must outlive it. docs/dev/design-messages.md has the rules.
#pragma once

#include "messaging/hub.h"
#include "messaging/listener.h"
#include "messaging/outbox.h"
#include "messaging/publisher.h"

namespace quorate::messaging {

class Exchange {
 public:
  struct Map {
    Address self;
    Wires::Hubs hubs;
    LaneSet down = 0;  // Those whose hubs' shards are known to confirm nothing.
    Spread spread = Spread::kCommon;
  };
  // The shard that this node leads. The default is none.
  struct Shard {
    ShardId id;
    Tenure tenure;
    Epoch epoch;
    SlotSet slots;
  };

  Exchange(Host& host, const Ledger& ledger, std::uint64_t seed, HubLimits limits = {});

  // ---- Events ----

  void follow_map(const Map& map, Instant now);
  // It must come before the next tick() once the shard or the ledger has changed in any way but by
  // Host::write.
  void lead(const Shard& shard, Instant now);
  void received(LinkId link, std::string_view bytes, Instant now);
  void link_closed(LinkId link, Instant now);
  void end_round(Round round, bool passed);
  // Only this and keep() write to the shard. Call it after each event, and when the time that it returns
  // comes.
  Instant tick(Instant now) { return !stirred_ && now + kTryGateEvery < due_ ? due_ : work(now); }

  // ---- Clients ----

  // The ticket is settled once the hub's shard has the message, or that is in doubt.
  void publish(std::string_view channel, std::string_view text, Turn turn, Ticket ticket, Instant made_at,
               Instant now);
  // For a message that a write has published. See Outbox. Its client's earlier tickets must have been
  // settled, since an heir could send this message before those.
  // A write never fails for its hub's sake, so if the lane is full its message is given up for a notice of
  // loss.
  Ledger::Arrival keep(Slot slot, Post post, const Trail& after, Instant now);
  void release_kept(Ledger::Arrival through, Instant made_at, Instant now);
  void doubt_kept();
  // Closes all subscribers, on every node.
  void tell_of_loss(Instant now);
  // A name now has this many subscribers here. Returns how often the ticket will be settled.
  std::size_t want(std::string_view name, bool pattern, std::size_t subscribers, Ticket ticket);

  Spread spread() const { return spread_; }
  Lane lane_of(std::string_view channel) const { return messaging::lane_of(spread_, channel); }
  // For how long this node's messages have waited for the lane's hub in vain. Duration::max() if it is down.
  Duration stalled_for(Lane lane, Instant now) const;
  bool is_full(Lane lane, Instant now) const;
  // Whether any message would end with this node, since no shard keeps it.
  bool has_own_messages() const { return std::ranges::any_of(publishers_, &Publisher::has_own_messages); }
  // A mark that lies after all that has been published or asked so far.
  Serial mark() { return ++serials_; }
  // Whether a message from before the mark, which came after `since`, is the next that some hub has to take.
  bool awaits_hub(Serial mark, Instant since) const;
  // Whether this node has all that these lanes' hubs had confirmed at the mark. If not, it asks for that.
  bool catch_up(LaneSet lanes, Serial mark);
  const Listener& listener(Lane lane) const { return listeners_[lane]; }
  // At protocol level 4, as the channel's hub: how many subscribers at the primaries of other shards a
  // message would reach.
  std::size_t audience_beyond(ShardId shard, std::string_view channel) const;

 private:
  Instant work(Instant now);
  void take_as_hub(LinkId link, const Frame& frame, Instant now);
  void take_from_hub(const Frame& frame, Instant now);
  void restart(LaneSet lanes, bool failed, Instant now);
  void change_spread(Spread spread);
  void tell_of_stray_messages(Lane lane, Instant now);

  Host& host_;
  const Ledger& ledger_;
  const HubLimits limits_;
  Wires wires_{host_};
  Rounds rounds_{host_};
  Serial serials_ = 0;
  Instant now_;
  ListenerId listener_id_;
  Tenure tenure_;
  LaneSet down_ = 0;
  Spread spread_ = Spread::kCommon;
  std::array<Place, kLanes> told_through_;  // By tell_of_stray_messages().
  Outbox outbox_;
  std::vector<Publisher> publishers_;
  std::vector<Listener> listeners_;
  std::array<std::optional<Hub>, kLanes> hubs_;
  bool stirred_ = false;  // Something has happened since the last tick.
  Instant due_ = kNever;
};

}  // namespace quorate::messaging
