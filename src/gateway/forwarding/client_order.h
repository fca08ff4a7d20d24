// All that makes one client's commands take effect in the order in which it sent them (N7), and keeps its
// messages in order. While the client has no request under way, none of this points into a forwarder, so it
// can go to another one: see Forwarder::release.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/codec.h"
#include "commands/message.h"
#include "gateway/forwarding/request.h"

namespace quorate::gateway {

// The tags of a client's writes that were left in doubt. Such a write may still run, and must not undo the
// client's next write to the slot. So that next write names the tag, and the node cancels it.
class PendingCancels {
 public:
  bool empty() const { return tags_.empty(); }
  void add(const sessions::Tag& tag) { tags_.emplace(tag.slot, tag.encoded()); }
  // Those that a request must name. One with no key may touch any slot of its shard.
  std::vector<std::string_view> due_before(Slot slot, ShardIndex shard, const ShardMap& map) const;
  // A write that named them has run.
  void erase(Slot slot, const Shard& shard);
  // Each slot, or Tag::for_shard(), that has any.
  std::vector<Slot> targets() const;

 private:
  friend class ClientOrder;

  std::multimap<Slot, std::string> tags_;
};

struct Former;

class ClientOrder {
 public:
  struct Published {
    Instant at;
    std::uint8_t routes = 0;  // Of Command::Route.
  };

  // For another gateway. It leaves out `formers` and `published`.
  struct Summary {
    std::vector<std::string> cancels;
    commands::Turn turn;
    std::string trail;
    std::uint64_t latest_recovery = 0;  // That the trail has outlived.
    QUORATE_FIELDS(cancels, turn, trail, latest_recovery)
  };

  ClientOrder();
  ClientOrder(const ClientOrder&) = delete;
  ~ClientOrder();

  // The unanswered requests for one slot form a chain, through Request::earlier and Request::later.
  void append(Request& request);
  void remove(const Request& request);
  // Frees what a long pipeline has left, if there is no chain.
  void trim();

  // Gives the messages of a request their turn, as it is sent on the link with this number.
  void take_turn(std::uint64_t ticket, std::uint64_t link, std::uint64_t publisher);
  const commands::Turn& turn() const { return turn_; }
  // Call it before each send that may publish. A recovery may have lost messages
  // that the trail names, and has closed their subscribers, so the trail then starts afresh.
  void keep_trail(std::uint64_t recoveries);
  // Encoded, or empty if none is kept.
  std::string_view trail() const { return trail_; }
  void extend_trail(std::string_view of_reply);
  // Another forwarder numbers its links by itself.
  void forget_link() { publishes_on_ = 0; }
  Summary summary(const ShardMap& map) const;
  void inherit(const ShardMap& map, const Summary& summary, bool same_cluster);

  PendingCancels cancels;
  std::vector<std::unique_ptr<Former>> formers;  // They have the cancels of its earlier logins.
  std::map<ShardIndex, Published> published;     // Where messages that no trail names may still wait.

 private:
  // Most clients have one chain at a time, and need not touch the table for it.
  Request* first_chain_end_ = nullptr;
  absl::flat_hash_map<Slot, Request*> chain_ends_;  // Of the others.
  commands::Turn turn_;
  std::string trail_;
  std::uint64_t recoveries_ = 0;
  std::uint64_t publishes_on_ = 0;  // The number of its first message's link.
};

}  // namespace quorate::gateway
