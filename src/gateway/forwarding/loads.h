// The shards that have fallen behind this gateway, and how much more each may be sent. Clients wait for that
// room before their requests are read, so a request that has been accepted is not held up here.
#pragma once

#include <list>

#include "gateway/forwarding/link_pool.h"
#include "overload/scheduler.h"
#include "overload/window.h"
#include "resp/load_notice.h"

namespace quorate::gateway {

// One profile's load on one shard.
struct Load {
  explicit Load(DataLink& link)
      : profile(link.profile()), links(link.links), shard(link.shard), window(link.in_flight.size()) {}

  // While reads have a link of their own, each link has a whole window. So neither kind holds up the other.
  bool has_room(bool writes, Instant now) const;
  bool is_overfull(bool writes, Instant now) const;
  // A stretch takes in a client's newest requests too, so none begins while the node may have failed.
  bool is_answering(Instant now) const { return !over && now < heard_at + overload::kShedAfter / 2; }
  bool is_far_behind(Instant now) const;

  // These two may be gone once it is over.
  Profile& profile;
  const NodeLinks& links;
  const ShardIndex shard;
  overload::Window window;
  overload::Scheduler queue;
  Instant needed_at;  // When its window last held a client back, or its node last told of a wait.
  Instant heard_at;   // From its node. Only the wait until then is overload, since the node may have failed.
  Instant refused_at = Instant::min();  // When its node last shed a request.
  Instant excused_at = Instant::min();
  Instant next_sweep = Instant::min();
  Instant next_report = Instant::min();
  std::uint64_t shed = 0;  // Since the node was last told.
  bool over = false;       // It is forgotten once its queue is empty.
};

class Loads {
 public:
  // With so much in flight, a link is limited before its node says anything.
  static constexpr std::size_t kManyBytes = 8 << 20;

  Loads(const Dialler& dialler, const ShardMap& map) : dialler_(dialler), map_(map) {}

  bool empty() const { return loads_.empty(); }
  std::list<Load>& all() { return loads_; }
  static Load* find(const Profile* profile, ShardIndex shard);

  Load& limit(DataLink& link, Instant now);
  void take_notice(DataLink& link, const resp::LoadNotice& notice);
  // For each reply on a shared link, unless this is empty.
  static void note_reply(DataLink& link, const Request& request, std::size_t reply_bytes);
  // A shard has had an outage. Its clients' backlog is also for the other shards, which they have not
  // reached.
  void excuse(Instant now) { last_excuse_ = now; }
  Instant last_excuse() const { return last_excuse_; }

  void turn(Instant now);

 private:
  static void end(Load& load);

  const Dialler& dialler_;
  const ShardMap& map_;
  std::list<Load> loads_;
  Instant last_excuse_ = Instant::min();
};

}  // namespace quorate::gateway
