// The links that carry clients' requests. Clients with the same login and protocol share one link to each
// node, and borrow private ones for what would hold the others up.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "base/eagerness.h"
#include "gateway/core/link.h"
#include "gateway/forwarding/errors.h"
#include "gateway/forwarding/origin.h"
#include "gateway/forwarding/timing.h"
#include "resp/load_notice.h"

namespace quorate::gateway {

class LinkPool;
struct Load;
struct NodeLinks;

class DataLink final : public Link {
 public:
  DataLink(LinkPool& pool, Profile& profile, NodeLinks& links, const Address& node, bool shared);

  Profile& profile() const { return profile_; }
  bool is_served(Instant now) const { return now < served_at + kSilenceOfSickShard; }
  // Call it before a request is written. To its node a busy link looks like one eager client, so the link
  // says whether its clients are.
  void note_sender(Request& request);

  NodeLinks& links;
  const bool shared;
  std::deque<Request*> in_flight;
  std::uint32_t preamble_replies = 0;   // Seen so far, for the first request in flight.
  std::string queue_error;              // The last of them, if it refused a command of a transaction.
  bool stalled = false;                 // The gateway gives it up, since it has long brought no final reply.
  bool broken = false;                  // It was not the gateway that closed it.
  bool was_silent = false;              // It has owed a reply for suspiciously long.
  ShardIndex shard = kNoShard;          // That its last request was for.
  Instant busy_since;                   // Or idle since, if it is.
  Instant served_at = Instant::min();   // When it last brought a final reply,
  Instant refused_at = Instant::min();  // and any other.
  Instant held_up_at = Instant::min();  // The last refusal before that final reply.
  std::size_t unsent_seen = 0;          // At the last tending.
  Origin* borrower = nullptr;           // Who keeps it, for a blocking command.
  std::size_t request_bytes = 0;        // In flight.
  std::size_t large_bytes = 0;          // Of the large replies that it owes.
  unsigned looks_unacknowledged = 0;    // In a row, by Paths.
  bool tracks = false;                  // Clients' caches depend on it.
  bool greeted = false;
  bool exempt = false;  // Its node has said that its user is never shed.
  std::shared_ptr<overload::RequestCost>
      last_cost;  // Of the client that got its last reply, while it is behind.
  std::list<std::unique_ptr<DataLink>>::iterator place;

 private:
  void on_preview() const override;
  void on_ready() override;
  void on_reply(std::string_view reply) override;
  void on_lost(std::string_view why, bool denied) override;
  std::uint64_t recipient(std::string_view beginning) const override;

  LinkPool& pool_;
  Profile& profile_;
  Eagerness senders_;
  bool said_patient_ = false;
  bool limiting_ = false;  // It awaits the reply to GATEWAY LIMIT.
};

// One profile's links to one node.
struct NodeLinks {
  bool has_long_queue() const;
  bool uses_bypass(Instant now) const;
  // It covers both shared links.
  Instant heard_at() const {
    if (bypass == nullptr || !bypass->greeted) return shared->heard_at();
    const auto [early, late] = std::minmax(
        {shared, bypass}, [](const DataLink* a, const DataLink* b) { return a->heard_at() < b->heard_at(); });
    return early->in_flight.empty() ? late->heard_at() : std::max(early->heard_at(), early->busy_since);
  }

  Address node;
  DataLink* shared = nullptr;
  DataLink* bypass = nullptr;  // A second shared one, for reads, while writes have lately queued up.
  Instant writes_held_at = Instant::min();
  std::vector<DataLink*> idle;  // Private ones that are ready.
  std::size_t dialling = 0;     // Private ones that are not.
  std::size_t count = 0;
  std::uint64_t dials_ended = 1;        // Counts up.
  Instant greeted_at = Instant::min();  // When one last became ready.
  Backoff backoff;
  resp::Refusal failure;  // Why the last dial failed.
  bool denied = false;    // That was the login's fault.
  Instant wanted_at;
};

struct Profile {
  struct Route {
    NodeLinks* primary = nullptr;
    std::uint64_t map_version = 0;
    bool used = false;
  };

  std::shared_ptr<Login> login;
  resp::Protocol protocol;
  bool stale_reads = false;
  std::size_t clients = 0;
  Instant used_at;
  std::vector<Route> routes;  // By shard.
  // By shard too. Users share none, since a shard counts each user's replies apart.
  std::vector<std::shared_ptr<Session>> sessions;
  std::vector<std::shared_ptr<Session>> free_sessions;  // For private links.
  std::map<Address, NodeLinks> nodes;
  std::vector<Load*> loads;            // By shard.
  Instant exempt_at = Instant::min();  // When an exempt link was last in use. Idle ones hear of no change.
};

class LinkPool {
 public:
  class User {
   public:
    virtual void on_link_ready() = 0;
    virtual void on_reply(DataLink& link, std::string_view reply) = 0;
    virtual void on_notice(DataLink& link, const resp::LoadNotice& notice) = 0;
    // It is closed, and its object lasts until the next turn.
    virtual void on_link_lost(DataLink& link, std::string_view why) = 0;

   protected:
    ~User() = default;
  };

  LinkPool(Dialler& dialler, const ShardMap& map, User& user) : dialler_(dialler), map_(map), user_(user) {}

  Profile& join(const std::shared_ptr<Login>& login, resp::Protocol protocol, bool stale_reads = false);
  static void leave(Profile& profile) { --profile.clients; }

  NodeLinks& primary_of(Profile& profile, ShardIndex shard) {
    if (shard < profile.routes.size() && profile.routes[shard].map_version == map_.version_of(shard))
      return *profile.routes[shard].primary;
    return find_route(profile, shard);
  }
  NodeLinks& want(Profile& profile, const Address& node, Instant now);
  // Each gives a link that is ready, or else dials if it may and gives null. `dialled` is the caller's memory
  // of having asked.
  DataLink* shared_link(Profile& profile, NodeLinks& links, Instant now);
  // The same for a shared link on which a request that is `plain_read` passes writes that the node holds up.
  DataLink* quickest_link(Profile& profile, NodeLinks& links, bool plain_read, Instant now);
  DataLink* borrow(Profile& profile, NodeLinks& links, std::uint64_t& dialled, Instant now);
  void give_back(DataLink& link, Instant now);
  // The user hears of it as of any other loss.
  void drop(DataLink& link, std::string_view why);
  // Closing the link takes its waiter off the node, and ends any offer to it.
  void end_wait(DataLink& link) { drop(link, "the wait was ended"); }

  const std::list<std::unique_ptr<DataLink>>& links() const { return links_; }
  std::vector<DataLink*> busy_links() const;
  // Keeps links to the primary and the candidates of each shard in use, and closes those that are not needed.
  void tend(Instant now);

 private:
  friend class DataLink;

  NodeLinks& find_route(Profile& profile, ShardIndex shard);
  bool make_room();
  bool may_pass_limit(const Profile& profile) const;
  void look_for_held_writes(Profile& profile, NodeLinks& links, Instant now);
  DataLink& dial(Profile& profile, NodeLinks& links, bool shared);
  void fail_dial(DataLink& link, std::string_view why, bool denied);
  void feel_tracking_links(Instant now);
  void remove(DataLink& link);

  Dialler& dialler_;
  const ShardMap& map_;
  User& user_;
  std::list<Profile> profiles_;
  std::list<std::unique_ptr<DataLink>> links_;
  std::size_t private_links_ = 0;
};

}  // namespace quorate::gateway
