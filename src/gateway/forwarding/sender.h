// Sends each request when its chain, its shard and its link allow that, and ends it with a reply or an error.
#pragma once

#include "gateway/forwarding/formers.h"
#include "gateway/forwarding/health_records.h"
#include "gateway/forwarding/loads.h"
#include "gateway/forwarding/tags.h"
#include "gateway/forwarding/waiting_room.h"

namespace quorate::gateway {

class Sender {
 public:
  struct Parts {
    Dialler& dialler;
    const ShardMap& map;
    Directory& directory;
    LinkPool& pool;
    Requests& requests;
    Tags& tags;
    HealthRecords& health;
    WaitingRoom& room;
    Loads& loads;
    const Formers& formers;
    const Instant& next_tending;
  };

  explicit Sender(const Parts& parts) : parts_(parts), map_(parts.map), options_(parts.dialler.options) {}

  // For a request that is Behind. Returns true if it has been sent or settled.
  bool try_send(Request& request, Instant now);
  // Sends as much of a chain as may go, from this request on. It may be null.
  void advance(Request* request, Instant now);
  // For the first of a chain, which has not been sent or has been taken back. It waits, no shorter than until
  // `retry_at`, or is given up, as decide() says. Returns true if it was given up.
  bool meet(Obstacle obstacle, Request& request, Instant now, Instant retry_at = Instant::min());

  // Each gives the request's client its answer, and frees the request.
  void settle(Request& request, std::string_view reply, Instant now);
  void settle_as_not_run(Request& request, Instant now);

 private:
  ShardIndex shard_for(const Request& request) const;
  bool must_not_run(Request& request) const;
  bool lost_its_slots(const Command& command) const;
  void pass_on_shedding(Request& first, ShardIndex shard, Instant now) const;
  void count_death(Request& request) const;
  bool try_first(Request& request, ShardIndex shard, Instant now);
  bool try_link(Request& request, ShardIndex shard, Instant now);
  bool try_to_follow(Request& request, ShardIndex shard, Instant now);
  DataLink* link_for(Request& request, NodeLinks& links, Instant now);
  void send(Request& request, ShardIndex shard, DataLink& link, Instant now);

  Situation situation_of(const Request& request, Obstacle obstacle) const;
  bool is_past_hope(Request& request, ShardIndex shard, Instant now);
  bool carry_out(const Decision& decision, Request& request, Instant now);
  void refuse(Request& request, const resp::Refusal& cause, Instant now);
  void give_up(Request& request, Instant now);

  const Parts parts_;
  const ShardMap& map_;
  const Options& options_;
};

}  // namespace quorate::gateway
