// Makes a direct client's SCAN cover every slot for which some map may list this node, as LostSlots
// gives them. What this node does not serve is listed by its present owner, over the links for reads. So a
// client that asks each primary of its map misses no key, however old that map is.
//
// A page of SCAN comes whole from the shard that serves its first slot. KEYS may not repeat keys as SCAN
// may, so it is refused where it would list another shard's. A request stays in its client's input until it
// is answered.
#pragma once

#include "node/clients/lost_slots.h"
#include "node/live/live_config.h"
#include "node/reads/line.h"
#include "serving/router.h"

namespace quorate::node::reads {

class Lister {
 public:
  Lister(Lines& lines, const replication::ShardCopy& replica, commands::Executor& executor,
         const serving::Router& router, const LostSlots& lost_slots, const LiveConfig& live,
         const Settings& settings, Stats& stats)
      : lines_(lines),
        replica_(replica),
        executor_(executor),
        router_(router),
        lost_slots_(lost_slots),
        live_(live),
        settings_(settings),
        stats_(stats) {}

  // `bytes` is the request as the client sent it. Empty if it is to run here now, in which case the session
  // may have been given a listing.
  LateAnswer list(Connection& client, const commands::Prepared& request, std::string_view bytes, Instant now);

 private:
  using Shard = cluster::Routing::Shard;
  // A request that another node is to answer.
  struct Question {
    std::shared_ptr<const Exchange> exchange;
    Line& line;
    ShardId shard;
    Tenure tenure;
    bool paged;
    std::size_t size;  // In the client's input.
    Instant retry_at;
    Instant give_up_at;
  };

  bool applies_to(const Connection& client, const commands::Prepared& request) const;
  const Shard* shard_to_ask(std::optional<Slot> slot, const SlotSet& covered) const;
  std::optional<Instant> await(Connection& client, const Question& question, resp::Writer& reply,
                               Instant now);
  LateAnswer refuse(Connection& client, std::size_t size) const;

  Lines& lines_;
  const replication::ShardCopy& replica_;
  commands::Executor& executor_;
  const serving::Router& router_;
  const LostSlots& lost_slots_;
  const LiveConfig& live_;
  const Settings& settings_;
  Stats& stats_;
};

}  // namespace quorate::node::reads
