// The links on which a gateway hears of every change under some prefixes, for its clients that track with
// BCAST. Clients with the same login and prefixes share them. See docs/dev/design-tracking.md.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "gateway/core/link.h"
#include "gateway/core/shard_map.h"

namespace quorate::gateway {

struct Client;

class Broadcast {
 public:
  Broadcast(Dialler& dialler, const ShardMap& map, std::shared_ptr<Login> login,
            std::vector<std::string> prefixes);
  ~Broadcast();

  // Keeps a link to each primary, and returns when it is next due.
  Instant turn(Instant now);
  // Whether a client that has asked to join need wait no longer for the first links.
  bool is_settled() const { return settled_; }
  // A node's error, once one has turned the user down. That is for good.
  const std::string& refusal() const { return refusal_; }

  const std::shared_ptr<Login> login;
  const std::vector<std::string> prefixes;   // In order.
  std::map<std::uint64_t, Client*> members;  // By id.

 private:
  class NodeLink;
  struct Source {
    std::unique_ptr<NodeLink> link;
    Backoff backoff;
  };

  void follow_map();
  bool tend(const Address& node, Source& source, Instant now);  // Returns whether the node reports changes.
  void take(std::string_view push) const;
  void note_gap();

  Dialler& dialler_;
  const ShardMap& map_;
  std::map<Address, Source> sources_;  // The primaries.
  std::uint64_t map_version_ = 0;
  Instant next_tending_{};
  Instant next_drop_;  // While a primary has no link.
  bool has_gap_ = false;
  bool settled_ = false;
  std::string refusal_;
};

}  // namespace quorate::gateway
