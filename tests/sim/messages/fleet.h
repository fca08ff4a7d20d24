// Nodes that each run a real Exchange, on links and shards that are only as good as their contracts. A round
// succeeds only at a shard's true primary, and an heir has all that was committed and any part of the rest.
#pragma once

#include <memory>

#include "messaging/exchange.h"
#include "sim/messages/judge.h"

namespace quorate::sim::messages {

using messaging::LinkId;

struct Written {
  Slot slot;
  std::string change;
};

struct Shard {
  messaging::Exchange::Shard record;
  NodeNumber primary;
  messaging::Ledger committed;
  std::deque<Written> tail;  // What its primary has beyond that.
  std::size_t commits = 0;   // How many changes have left the tail.
  SlotSet stopped;           // For a hand-over or a move.
  Instant stalled_until;
  bool alone = false;  // It is below the minimum of copies, and commits nothing.
};

class Fleet;

// One run of a node's process.
class Node final : messaging::Host {
 public:
  Node(Fleet& fleet, NodeNumber number);

  // It runs now, or when the node's pause ends, and is followed by a turn.
  void run(Task task);
  void pause(Duration duration);
  void lead(Shard* shard);
  void abandon();
  bool may_write(Slot slot) { return is_open(slot, true); }

  // A publisher's commands wait for each other, as those of a connection do.
  void publish(std::size_t text, const std::string& channel);
  // It is given the trail of the reply, or null if the write is in doubt.
  using Answered = std::function<void(const messaging::Trail*)>;
  void publish_with_write(std::size_t text, const std::string& channel, Slot slot,
                          const messaging::Trail& trail, Answered answered);
  // A gateway sends a write again.
  void repeat_write(std::size_t text, Answered answered);
  void subscribe(Subscriber& subscriber);
  void unsubscribe(Subscriber& subscriber);

  const NodeNumber number;
  messaging::Ledger ledger;
  messaging::Exchange exchange;
  bool alive = true;
  bool in_frame = false;  // It is taking one from another node.
  Instant awake_since;
  Shard* shard = nullptr;  // That it believes that it leads,
  Tenure tenure;           // and in which tenure.

 private:
  struct Held {
    std::size_t through;  // As Shard::commits counts.
    bool needs_round;
    Instant since;
    std::function<void(bool passed)> end;
  };

  LinkId connect(const Address& node) override;
  void send(LinkId link, std::string_view frame) override;
  std::size_t unsent(LinkId link) const override;
  void close(LinkId link) override;
  bool is_open(Slot slot, bool write) override;
  bool has_lone_writes() const override { return is_primary() && shard->alone && !shard->tail.empty(); }
  void write(Slot slot, const messaging::Change& change) override;
  void begin_round(messaging::Round round) override;
  bool matches(std::string_view pattern, std::string_view channel) const override {
    return messages::matches(pattern, channel);
  }
  void deliver(const messaging::Post& post, messaging::Place place, Instant made_at) override;
  void miss(std::string_view name, bool pattern) override;
  void settle(messaging::Ticket ticket, bool succeeded) override;

  bool is_primary() const { return shard != nullptr && shard->record.tenure == tenure; }
  void turn();
  void hold(bool needs_round, std::function<void(bool)> end);
  void try_round();
  void announce(const Subscriber& changed, messaging::Ticket ticket);

  Fleet& fleet_;
  Stage& stage_;
  SlotSet slots_;
  std::vector<Task> backlog_;
  Instant turn_at_ = kNever;
  std::deque<Held> held_;
  bool in_round_ = false;
  std::vector<Subscriber*> subscribers_;
  std::vector<Subscriber*> tickets_;
};

class Fleet {
 public:
  Fleet(Stage& stage, Judge& judge, unsigned nodes, unsigned shards, messaging::HubLimits limits,
        messaging::Spread spread);

  Node& node(NodeNumber number) { return *nodes_.at(number); }
  unsigned size() const { return nodes_.size(); }
  bool is_primary(NodeNumber number) const;
  const messaging::Roster& roster() const;  // As it is committed.

  // ---- Faults and changes ----

  void kill(NodeNumber number);
  void restart(NodeNumber number);
  // A node that is cut off has no rounds, links or news.
  void cut(NodeNumber number, Duration duration);
  bool is_cut(NodeNumber number) const { return stage.now() < cut_until_[number]; }
  void withhold_news(NodeNumber number, Duration duration) {
    no_news_until_[number] = stage.now() + duration;
  }
  // Its shard goes on.
  void block_links(NodeNumber number, Duration duration) { no_links_until_[number] = stage.now() + duration; }
  void break_link();
  void stall_link(Duration duration);
  void fail_over(Shard& shard);
  void hand_over(Shard& shard);
  void move(Shard& source, Shard& target, const SlotSet& slots);
  void stall_rounds(Shard& shard, Duration duration) const { shard.stalled_until = stage.now() + duration; }
  void leave_alone(Shard& shard, Duration duration);
  void raise_level() {
    spread_ = messaging::Spread::kCommon;
    tell_all();
  }

  // ---- For nodes ----

  LinkId connect(Node& from, NodeNumber to);
  void send(const Node& from, LinkId link, std::string_view frame);
  std::size_t unsent(const Node& from, LinkId link) const;
  void close(LinkId link, const Node* closer);
  void commit(Shard& shard, std::size_t through);

  Stage& stage;
  Judge& judge;
  const messaging::HubLimits limits;
  std::deque<Shard> shards;
  std::size_t closed_subscribers = 0;
  std::size_t doubted_publishes = 0;

 private:
  struct Direction {
    Node* to;
    std::deque<std::string> frames;
    std::size_t bytes = 0;
    Instant moved_at;
  };
  struct Link {
    std::array<Direction, 2> ways;
    Instant stalled_until;
  };

  void carry(LinkId id, std::size_t way);
  // Calls `change` once the slots are stopped and all has been committed, unless the primary is replaced
  // first.
  void when_quiet(Shard& shard, const SlotSet& slots, Task change);
  void tell_primary(Shard& shard);
  void tell_all();
  void tell(Node& node);

  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<Node>> dead_;
  std::vector<Instant> cut_until_;
  std::vector<Instant> no_news_until_;
  std::vector<Instant> no_links_until_;
  std::map<LinkId, Link> links_;
  LinkId last_link_;
  Epoch epoch_;
  messaging::Spread spread_;
};

}  // namespace quorate::sim::messages
