// What two gateways say to each other while one replaces the other. They are often of different releases, so
// append fields and alternatives, and never reorder them.
#pragma once

#include <string>

#include "base/codec.h"
#include "commands/tracking.h"
#include "gateway/forwarding/client_order.h"
#include "gateway/forwarding/written_shards.h"
#include "keyspace/flush_mark.h"
#include "resp/writer.h"

namespace quorate::gateway::handover {

// An EVALSHA may rely on it at any shard.
struct Script {
  std::string user;
  std::string body;
  keyspace::FlushMark mark;  // A gateway of 0.3.1 gives none, so no shard is brought its scripts.
  QUORATE_FIELDS(user, body, mark)
};

// The new gateway has all the scripts so far, and may serve.
struct Briefed {
  std::uint64_t last_client_id = 0;
  QUORATE_FIELDS(last_client_id)
};

struct Ask {
  std::string user;
  std::string password;
  QUORATE_FIELDS(user, password)
};

struct Verdict {
  Ask login;
  bool accepted = false;
  bool may_change = false;  // No node has answered.
  ClusterId cluster;
  QUORATE_FIELDS(login, accepted, may_change, cluster)
};

// It comes with a client's socket.
struct Traveller {
  std::uint64_t id = 0;
  std::optional<Ask> login;
  resp::Protocol protocol = resp::Protocol::kResp2;
  std::string name;
  std::string library_name;
  std::string library_version;
  ClusterId cluster;
  WrittenShards::Summary written;
  bool doubted = false;
  ClientOrder::Summary order;
  std::uint64_t next_ticket = 0;
  bool stale_reads = false;
  std::optional<commands::Tracking> tracking;
  QUORATE_FIELDS(id, login, protocol, name, library_name, library_version, cluster, written, doubted, order,
                 next_ticket, stale_reads, tracking)
};

using Message = std::variant<Script, Briefed, Ask, Verdict, Traveller>;

}  // namespace quorate::gateway::handover
