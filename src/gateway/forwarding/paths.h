// Replaces the links whose packets did not get through, as soon as a new connection's do. TCP alone tries
// ever more seldom, and never recovers a connection that a firewall has forgotten.
//
// A silent link is sent a blank line, which a node ignores and its kernel acknowledges. So a node that is
// only busy, or holds a blocking command, keeps its links.
#pragma once

#include <list>
#include <map>
#include <set>

#include "gateway/forwarding/link_pool.h"

namespace quorate::gateway {

class Paths {
 public:
  Paths(Dialler& dialler, const ShardMap& map, LinkPool& pool) : dialler_(dialler), map_(map), pool_(pool) {}

  // Call it about every 100 ms.
  void tend(Instant now);
  // Call it every turn.
  void replace_stalled_links();

 private:
  // A new connection, which only finds out whether its node answers.
  class Scout final : SocketUser {
   public:
    Scout(Paths& paths, const Address& node);
    Scout(const Scout&) = delete;
    ~Scout();

   private:
    std::size_t on_input(std::string_view bytes) override;
    void on_end_of_input() override {}
    void on_broken(std::string_view /*why*/) override { socket_ = nullptr; }

    Paths& paths_;
    const Address node_;
    Socket* socket_;
  };

  Dialler& dialler_;
  const ShardMap& map_;
  LinkPool& pool_;
  std::map<Address, std::list<Scout>> scouts_;  // For each primary with a stalled link, oldest first.
  std::set<Address> answered_;
  unsigned tendings_ = 0;
};

}  // namespace quorate::gateway
