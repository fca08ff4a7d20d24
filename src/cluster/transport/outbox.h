// How the agent's parts reach other nodes. It chooses between sending directly and by relays.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "cluster/runtime/timers.h"
#include "cluster/transport/coordinator_choice.h"
#include "cluster/transport/direct_sender.h"
#include "cluster/transport/host_budget.h"
#include "cluster/transport/relay.h"

namespace quorate::cluster {

enum class Reach {
  kEveryone,
  kVoters,  // In a large cluster, only they and this node's shard. The rest soon pull it.
};

class Outbox {
 public:
  Outbox(const LocalMap& map, const Timing& timing, const Timers& timers, DirectSender& direct, Relay& relay,
         const HostBudget& budget)
      : map_(map), direct_(direct), relay_(relay), budget_(budget), coordinators_(map, timing, timers) {}

  Header header() const { return direct_.header(); }
  // On a large roll, requests and news go by way of a coordinator. A small roll is quicker to ask directly.
  bool large_roll() const { return relay_.in_use(); }
  // Of this node's probes, lately. Petitions and rounds allow for it before they have measured their own.
  Duration round_trip() const { return std::min(round_trips_[0], round_trips_[1]); }
  void note_round_trip(Duration took) { round_trips_ = {round_trips_[1], took}; }
  bool is_rationed() const { return budget_.is_rationed(); }
  std::uint64_t next_nonce() { return map_.run.value + ++nonces_; }
  CoordinatorChoice& coordinators() { return coordinators_; }

  // Each skips nodes that the map lacks.
  void send(const NodeId& to, const Message& message) { direct_.send(to, message); }
  void send(std::span<const NodeId> to, const Message& message) { direct_.send(to, message); }
  // Sends a request that `timer` repeats: by relays at first, and then directly.
  void ask(std::span<const NodeId> to, const Message& message, const Backoff& timer);
  // To every other live node, this one's shard peers first.
  void broadcast(const Message& message, Reach reach = Reach::kEveryone);
  void send_by_way_of(const NodeId& via, const NodeId& to, const Message& message) {
    relay_.send_by_way_of(via, to, message);
  }
  void tell_seated_neighbours(const Message& message) { relay_.tell_seated_neighbours(message); }

  void send_to_address(const Address& to, const Message& message) { direct_.send_to_address(to, message); }
  void reply(const Sender& to, const Message& message) { reply(to, message, header()); }
  void reply(const Sender& to, const Message& message, const Header& as);

  void knock(const Address& to) { knocks_.push_back(to); }  // See Output::knocks.
  std::vector<Address> take_knocks() { return std::exchange(knocks_, {}); }

 private:
  const LocalMap& map_;
  DirectSender& direct_;
  Relay& relay_;
  const HostBudget& budget_;
  std::vector<Address> knocks_;
  CoordinatorChoice coordinators_;
  std::uint64_t nonces_ = 0;
  std::array<Duration, 2> round_trips_{};  // The last two, since one may have met a stall.
};

}  // namespace quorate::cluster
