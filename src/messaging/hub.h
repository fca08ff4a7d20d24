// Serves one lane, for as long as this node leads the shard that has the lane's slot. It appends each message
// to the lane's log, and tells publishers and listeners only of what every copy has (P1). So a hub that has
// been deposed confirms nothing, and its heir can go on from any place that a listener has reached.
#pragma once

#include "messaging/audience.h"
#include "messaging/rounds.h"
#include "messaging/wires.h"

namespace quorate::messaging {

struct HubLimits {
  // A listener can resume for this long at least, unless the log outgrows these bytes first.
  Duration keep_for = 10s;
  std::size_t log_bytes = 8 << 20;
  std::size_t unsent_bytes = 96 << 20;  // On a listener's link. One request's messages fit.
  // Of the messages that wait at one node for the hub: while that takes them, and once it has stalled.
  std::size_t waiting_bytes = 72 << 20;
  std::size_t stalled_bytes = 4 << 20;
  Duration stalls_after = 1s;
  // A listener that has been silent for this long is struck off the roster.
  Duration count_for = 10s;
};

class Hub {
 public:
  struct Parts {
    Host& host;
    Wires& wires;
    Rounds& rounds;
    const LaneLog& log;
    const HubLimits& limits;
  };

  Hub(Parts parts, Lane lane, Epoch epoch, Instant now);

  void take(LinkId from, const frame::Offer& offer, Instant now);
  void take(LinkId from, const frame::Listen& listen, Instant now);
  void take(LinkId from, const frame::Want& want);
  void take(LinkId from, const frame::Ask& ask, Instant now);
  void forget_listener(LinkId link);
  void link_closed(LinkId link);
  // Tells its publishers and listeners to look elsewhere.
  void resign();
  // Returns when it is next due.
  Instant tick(Instant now);

  // For protocol level 4: how many subscribers at the primaries of other shards a message would reach.
  std::size_t audience_beyond(ShardId shard, std::string_view channel) const;

 private:
  struct Offered {
    Serial serial;
    std::string post;
    Instant made_at;
    Instant came_at;
  };
  // The log up to `end` waits for a round.
  struct Batch {
    Round round;
    std::uint64_t end;
    std::map<LinkId, Serial> taken;
    std::map<LinkId, Serial> counted;
  };
  struct Asked {
    LinkId from;
    Serial serial;
    Round round;  // None until the gate has been open.
  };
  struct Session {
    Serial listen;
    std::optional<Place> from;
    Serial last_want;
    std::optional<ShardId> leads;
    bool started = false;
    ListenerId listener;
    bool counted = false;  // As its Listen has said.
    Serial last_change = 0;
  };

  bool append_offered(Instant now);
  bool admit(const Offered& offered, bool overdue);
  void append(std::string_view post, Instant made_at);
  bool record_counts();
  bool strike_silent(Instant now);
  void commit(Instant now);
  bool answer_asks(Instant now);
  void start(LinkId link, Session& session, Instant now);
  void forward(std::uint64_t number, std::optional<LinkId> only, Instant now);
  bool trim(Instant now);

  auto matcher() const { return std::bind_front(&Host::matches, &parts_.host); }

  const Parts parts_;
  const Lane lane_;
  const Epoch epoch_;
  const LaneLog& log_ = parts_.log;

  std::set<LinkId> publishers_;                    // Those that have made a first offer.
  std::map<LinkId, std::deque<Offered>> offered_;  // None is empty.
  std::deque<Batch> batches_;
  std::optional<Place> committed_;  // None until this hub's first round.
  std::deque<Instant> made_at_;     // No earlier than each entry of the log was published.

  std::map<LinkId, Session> sessions_;
  Audience<LinkId> audience_;
  std::map<LinkId, std::set<Name>> unrecorded_;  // The roster may differ from the audience in these.
  std::map<ListenerId, Instant> heard_at_;
  Instant strike_at_ = kNever;
  std::deque<Asked> asked_;
  std::size_t bytes_since_heartbeat_ = 0;

  Instant trim_at_;
  std::uint64_t trim_through_;  // At that time.
};

}  // namespace quorate::messaging
