// A node, as a gateway meets it. Its commands, keyspace and session table are the real ones. Replication and
// voting, which the main simulator covers, are replaced by what they promise: see Cluster.
#pragma once

#include <list>

#include "base/check.h"
#include "commands/executor.h"
#include "commands/table.h"
#include "gateway/core/shard_map.h"
#include "keyspace/keyspace.h"
#include "resp/load_notice.h"
#include "resp/request_parser.h"
#include "sim/gateway/hub.h"
#include "sim/gateway/wire.h"

namespace quorate::sim::gateways {

using gateway::Shard;

inline constexpr unsigned kCopies = 3;

// Texts are numbered in the order in which they were sent.
inline bool is_later(std::string_view text, std::string_view than) {
  return std::pair(text.size(), text) > std::pair(than.size(), than);
}

class Node final : public commands::Host {
 public:
  Node(Stage& stage, NodeNumber number, std::vector<Shard> map, std::function<void(Node&)> wants_round);
  ~Node() override;

  static Address address_of(NodeNumber number) { return {"node", static_cast<std::uint16_t>(number + 1)}; }
  static const commands::Table& table();

  void accept(Wire& wire);
  void crash();
  // Whether this is its end of a link that a gateway has for a subscriber.
  static bool is_feed(const Wire& wire);
  bool has_shard_subscriber() const { return executor_.counts().shard_channels > 0; }
  // The gateway may not have heard yet that the subscription has ended.
  bool has_shard_feed() const;
  void freeze_until(Instant until);
  void delay_input(Instant until);
  // What it tells gateways and redirects by, which may be old or wrong.
  void hear(const Shard& shard);

  void lead(Tenure tenure, const std::vector<std::string>& log, const SlotSet& slots);
  void set_slots(const SlotSet& slots);
  // Held writes get INDOUBT, and held reads a refusal.
  void step_down();
  // The first `count` entries of the tail are on every copy.
  void confirm(std::size_t count);
  void deliver(std::string_view channel, std::string_view message, commands::MessageId id);
  void forget_sessions();
  void serve();

  const NodeNumber number;
  std::function<void(std::string channel, std::string message, commands::MessageId)>
      carry;                                       // To the other nodes.
  ProtocolLevel level = highest_protocol_level();  // That it tells gateways.
  Epoch own_epoch;                                 // Its shard's, while it leads.
  bool up = true;
  bool refuses_writes = false;
  bool is_full = false;
  bool is_standby = false;  // It may lack writes that have run at its source.
  bool fickle = false;      // It refuses some requests at random.
  // With this, it tells gateways of waits and costs, and sheds at random for those that shed themselves.
  Duration time_per_request{};
  Instant sheds_until{};
  double share_shed = 0.2;
  bool exempts_users = false;
  // As a real node does, it runs woken commands before any further request. Otherwise they run in any order.
  bool wakes_at_once = false;
  SlotSet stopped;  // Slots that are about to move.
  Instant frozen_until{};
  std::deque<std::string> tail;  // One for each request that has run and is not confirmed.
  std::multimap<Instant, std::string> fed_messages;
  std::function<messaging::Place()> committed;  // The place of the cluster's latest message.
  unsigned feeds_closed = 0;  // For a message that had been overtaken, or that its log no longer had.
  keyspace::Keyspace db;
  std::vector<Shard> map;

 private:
  struct Connection;

  bool run(Connection& connection, const commands::Prepared& request);
  void refuse(Connection& connection, const commands::Prepared& request, const resp::Refusal& cause);
  void hold(Connection& connection, std::string_view reply, const commands::Outcome& outcome, bool confirmed);
  void tell(Connection& link, const resp::LoadNotice& notice) const;
  bool takes_time(Connection& link);
  std::string refusal(const commands::Need& need) const;
  void serve(Connection& connection);
  bool wake_waiters();
  void release(Connection& connection);
  void close(Connection& connection);
  void note_given(std::string_view text, commands::MessageId id);

  Instant clock() override { return stage_.now(); }
  ShardId shard() override { return ShardId(number / kCopies); }
  bool out_of_memory() override { return is_full; }
  bool is_open(std::optional<Slot> slot, bool write) override;
  bool is_source_of(Slot slot) override { return !is_standby && is_open(slot, false); }
  void push(commands::Session& session, std::string_view message) override;
  bool pass_to_hub(const commands::Message& message, bool /*may_leave*/) override {
    carry(message.channel, message.text, {.turn = message.turn});
    return true;
  }
  void pass_to_own_hub(const commands::Session& link, std::string_view frame) override;
  void send_frame(std::uint64_t link, messaging::Frame::Body body);
  void disconnect(commands::Session& session) override;
  void log(std::string_view /*line*/) override {}

  Stage& stage_;
  const std::function<void(Node&)> wants_round_;
  commands::Executor executor_;
  std::list<Connection> connections_;
  std::uint64_t last_id_ = 0;
  std::deque<std::pair<std::uint64_t, commands::Message>> messages_;  // Each waits for that many entries.
  std::map<std::uint64_t, std::string> latest_;  // The text of each publisher's latest message.
  bool overtaken_ = false;                       // The message that it was last given.
  std::set<std::string> overtaken_texts_;
  Hub hub_{std::bind_front(&Node::send_frame, this)};
  Tenure tenure_;
  SlotSet slots_;
  std::uint64_t confirmed_ = 0;  // How many entries have left the tail.
  Instant busy_until_{};
  Instant wakes_at_ = kNever;
};

}  // namespace quorate::sim::gateways
