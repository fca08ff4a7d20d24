// One end of a migration: a Quorate cluster, or a Redis or Valkey server or cluster. Safe from any thread.
#pragma once

#include <map>
#include <memory>

#include "client/map_watcher.h"
#include "rdb/payload.h"

namespace quorate::migrate {

using client::Command;
using Shard = client::SlotMap::Shard;

// For one request, which may carry a large value.
inline constexpr Duration kRequestTimeout = 20s;

// The fields of one section of INFO.
std::map<std::string, std::string> info(client::Client& client, const std::string& section);

class Side {
 public:
  // Throws std::runtime_error if the server cannot take part.
  Side(const Address& seed, client::Access access);

  bool is_quorate() const { return product_.starts_with("Quorate"); }
  const std::string& product() const { return product_; }  // "Valkey 9.1.0"
  bool clustered() const { return clustered_; }
  unsigned rdb_version() const { return rdb_version_; }  // The latest that its RESTORE reads.
  // It asks a Redis or Valkey server, with a transaction that makes a key and deletes it.
  rdb::Dialect find_dialect() const;
  const Address& seed() const { return seed_; }
  const client::Access& access() const { return access_; }

  client::Client connect(const Address& node) const { return {node, access_, kRequestTimeout}; }
  // A server that is in no cluster counts as one shard with every slot.
  const std::shared_ptr<client::MapWatcher>& watcher() const { return watcher_; }
  std::vector<Shard> shards() const { return watcher_->map()->shards(); }

  // The request for a key's value, in this dialect if the server can choose.
  Command dump(const std::string& key, rdb::Dialect dialect) const;

 private:
  Address seed_;
  client::Access access_;
  std::string product_;
  unsigned rdb_version_ = 0;
  bool clustered_ = false;
  std::shared_ptr<client::MapWatcher> watcher_;
};

// Throws if the reply is an error about the server, and not about one key: client::Error if it may pass.
void check_server(const resp::Reply& reply, std::string_view which);

}  // namespace quorate::migrate
