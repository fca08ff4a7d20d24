// One end of a migration: a Quorate cluster, or a Redis or Valkey server or cluster. Safe from any thread.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/map_watcher.h"
#include "rdb/payload.h"

namespace quorate::migrate {

using client::Command;
using Shard = client::SlotMap::Shard;

// For one request, which may carry a large value.
inline constexpr Duration kRequestTimeout = 20s;
// For the small questions that decide whether the cut-over may go ahead.
inline constexpr Duration kInspectionTimeout = 3s;
// A write block adds this to a server's min-replicas-to-write.
inline constexpr std::uint64_t kBlockingReplicas = 1'000'000;
inline constexpr std::string_view kConnectionPrefix = "quorate-migrate-";
inline constexpr std::string_view kSentinelChannel = "__sentinel__:hello";

// Reasons why the cut-over would fail now.
using Obstacles = std::vector<std::string>;

// How often each command that may write has run, by its name.
using WriteCounts = std::map<std::string, std::uint64_t>;

// The fields of one section of INFO.
std::map<std::string, std::string> info(client::Client& client, const std::string& section);
// Those of the settings that the server has and will show.
std::map<std::string, std::string> settings_of(client::Client& client, const std::vector<std::string>& names);
// Zero for text that is none.
std::uint64_t number_in(std::string_view text);

// What ROLE says. A migration's own feed is not among the replicas.
struct Role {
  explicit Role(client::Client& client);

  std::optional<Address> primary;  // Of a replica.
  std::vector<Address> replicas;
};

// A line of CLUSTER NODES.
struct ClusterNode {
  Address address;
  bool self;
  bool failed;
  bool has_slots;
  SlotSet moving;         // To it or from it.
  std::string last_pong;  // When it last answered the server that lists it.
};
std::vector<ClusterNode> nodes_of_cluster(client::Client& client);

// The servers that a Redis or Valkey side has been seen to have. None is forgotten, since a replica that its
// primary no longer lists may have been promoted.
class KnownServers {
 public:
  void add(const std::vector<Address>& servers);
  std::vector<Address> all() const;
  void sentinel_said(std::string_view message);
  Instant sentinel_heard_at() const { return sentinel_heard_at_; }

  std::atomic<bool> unwatched = false;  // No sentinel was connected to the primary at the last look.

 private:
  mutable std::mutex mutex_;
  std::set<Address> servers_;
  std::atomic<Instant> sentinel_heard_at_ = Instant::min();
};

class Side {
 public:
  enum class Use { kSource, kTarget, kComparedTarget };

  // Throws std::runtime_error if the server cannot take part.
  Side(const Address& seed, client::Access access, Use use);

  bool is_quorate() const { return product_.starts_with("Quorate"); }
  const std::string& product() const { return product_; }  // "Valkey 9.1.0"
  bool clustered() const { return clustered_; }
  unsigned rdb_version() const { return rdb_version_; }  // The latest that its RESTORE reads.
  // It asks a Redis or Valkey server, with a transaction that makes a key and deletes it.
  rdb::Dialect find_dialect() const;
  const Address& seed() const { return seed_; }
  const client::Access& access() const { return access_; }
  // Every connection to a Quorate target joins the migration with this token. It is empty for any other side.
  const std::string& token() const { return token_; }
  // Every connection to a Redis or Valkey target has this name, by which a later migration finds it.
  const std::string& connection_name() const { return connection_name_; }

  client::Client connect(const Address& node) const { return {node, access_, kRequestTimeout}; }
  // A server that is in no cluster counts as one shard with every slot.
  const std::shared_ptr<client::MapWatcher>& watcher() const { return watcher_; }
  std::vector<Shard> shards() const { return watcher_->map()->shards(); }
  KnownServers& known() const { return known_; }

  // The request for a key's value, in this dialect if the server can choose.
  Command dump(const std::string& key, rdb::Dialect dialect) const;

 private:
  std::vector<Address> join_nodes();
  client::SlotMap map_of_lone_server(client::Client& client);

  Address seed_;
  client::Access access_;
  std::string token_;
  std::string connection_name_;
  std::string product_;
  unsigned rdb_version_ = 0;
  bool clustered_ = false;
  mutable KnownServers known_;
  Address lone_primary_ = seed_;  // The watcher's thread has it.
  std::shared_ptr<client::MapWatcher> watcher_;
};

inline constexpr std::string_view kSource = "the source";
inline constexpr std::string_view kTarget = "the target";

// Throws if the reply is an error about the server, and not about one key: client::Error if it may pass.
void check_server(const resp::Reply& reply, std::string_view which);
void check_server(const resp::Reply& reply, std::string_view which,
                  std::string_view key);  // It was for that key.

}  // namespace quorate::migrate
