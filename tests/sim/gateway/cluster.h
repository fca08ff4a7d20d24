// Shards that keep the cluster's promises and nothing more. A reply waits until its entry is in the shard's
// log. A new primary starts from that log and any part of the old one's tail. The old one goes on running
// requests, but confirms none. Each node hears of each change late.
#pragma once

#include <map>
#include <memory>

#include "sim/gateway/node.h"

namespace quorate::sim::gateways {

class Cluster {
 public:
  // The `unborn` shards come after the others, and have no slots until a move gives them some.
  Cluster(Stage& stage, unsigned shards, Duration latency, unsigned unborn = 0);

  // Connects a gateway's end to the node at that address.
  void dial(Wire& from, const Address& to);
  std::vector<Address> addresses() const;

  // Starts one fault, which is over within `longest`. A `harsh` one may force a gateway to answer INDOUBT.
  void strike(Duration longest, bool harsh);
  // Runs a read on the data that the key's shard has confirmed.
  resp::Reply read(const std::vector<std::string>& command);
  resp::Reply read_at(unsigned shard, const std::vector<std::string>& command);

  // For scenarios, which choose their own faults.
  void wake_waiters_at_once();
  void lose_replies(Duration length);
  void for_each_node(const std::function<void(Node&)>& change) {
    for (const auto& node : nodes_) change(*node);
  }
  const SlotSet& slots_of(unsigned shard) const { return shards_[shard].shard.slots; }
  void refuse_writes(unsigned shard, Duration length);
  // The old primary takes `notice` to find that out.
  void depose(unsigned shard, Duration notice) { fail_over(shards_[shard], 1us, notice); }
  // Returns once the target serves the slots.
  void move(unsigned from, unsigned to, const SlotSet& slots);
  // What gateways have sent to the shard's primary on their present links arrives only after this long.
  void delay_requests(unsigned shard, Duration length);

  // How often a subscriber's link has broken while its node went on, or has stalled for a second, or its node
  // has closed it.
  unsigned feeds_harmed() const;
  // How often a node has crashed while a link on which it had a shard channel's subscription was open.
  unsigned shard_feeds_crashed() const { return shard_feeds_crashed_; }
  // The texts of the messages that nodes have put on subscribers' links since the last call, by time.
  std::multimap<Instant, std::string> take_fed_messages();
  // Every message that has left its node, by its text.
  const std::map<std::string, commands::MessageId>& messages() const { return messages_; }
  Instant left_at(const std::string& text) const { return left_at_.at(text); }
  // Real nodes keep the order that a hub has given to messages. If it is lost, a gateway may drop late ones
  // or close their subscriber, but must neither repeat them nor pass them on out of order.
  void lose_order() { keeps_order_ = false; }
  bool keeps_order() const { return keeps_order_; }

 private:
  struct Truth {
    Shard shard;
    NodeNumber primary = 0;
    std::vector<std::string> log;
    bool round_under_way = false;
    bool busy = false;  // With a failover or a move.
  };

  Truth& shard_of(const Node& node) { return shards_[node.number / kCopies]; }
  Node& primary_of(const Truth& truth) { return *nodes_[truth.primary]; }
  void carry(const Node& origin, const std::string& channel, const std::string& text, commands::MessageId id);
  void book_late_reset(Wire& gateways_end);
  void pass_on(NodeNumber from, NodeNumber to, Task arrival);
  void start_round(Node& node);
  void install(Truth& truth, NodeNumber primary);
  void announce(const Shard& shard);
  void fail_over(Truth& truth, Duration delay, Duration notice);
  void move_slots(Truth& from, Truth& to, SlotSet slots);
  void disturb_links(Duration length);

  Stage& stage_;
  const bool restless_ = stage_.random.chance(0.25);  // Most of its faults are moves.
  bool keeps_order_ = true;
  unsigned feeds_harmed_ = 0;
  unsigned shard_feeds_crashed_ = 0;
  const Duration latency_;
  std::deque<Wire> wires_;
  std::vector<Truth> shards_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::map<std::pair<NodeNumber, NodeNumber>, Instant> last_arrivals_;
  std::map<std::string, commands::MessageId> messages_;
  std::map<std::string, Instant> left_at_;
  std::int64_t last_epoch_ = 0;
};

}  // namespace quorate::sim::gateways
