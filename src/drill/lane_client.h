// A client that works on one lane, finds its way by redirects, and records all that it does. For one thread.
#pragma once

#include <atomic>
#include <stop_token>

#include "drill/lane.h"
#include "drill/session.h"

namespace quorate::drill {

// What all clients of a drill share.
struct ClientContext {
  client::Access access;
  std::vector<Address> nodes;
  bool fences = false;               // The cluster has FENCE.
  std::size_t connections_each = 0;  // The most that one client keeps open.
  std::optional<Address> gateway;
  std::atomic<std::uint64_t> charges = 0;
  std::atomic<std::uint64_t> resent_charges = 0;
};

class LaneClient {
 public:
  enum class Role {
    kSteady,    // Works on objects, at the primary.
    kHasty,     // Adds to the ledger and soon gives up on a silent node, so it times the outages.
    kPrying,    // Reads what is being written, to catch sight of a write that is then lost.
    kStale,     // Goes to former primaries and other wrong nodes, over connections that it opened earlier.
    kPatient,   // The same, but it waits out a long pause.
    kTrusting,  // Works on objects through the gateway, and waits for it as long as it takes.
  };

  LaneClient(Role role, Lane& lane, ClientContext& context, std::uint64_t seed);

  void run(const std::stop_token& stop, Duration interval);
  // Reads all that the lane wrote. False if a read has not succeeded within `patience`.
  bool close_lane(Duration patience);

 private:
  bool stale() const { return role_ == Role::kStale || role_ == Role::kPatient; }
  std::optional<check::Operation> choose_operation(std::uint64_t tick);
  Address choose_node();
  void attempt(const Address& node, check::Operation& operation, bool fenced);
  void record(check::Operation operation, const Address& node);
  void send_pipeline();
  void compare_and_set(const Address& node, check::Operation swap);
  void charge(const std::stop_token& stop, check::Operation operation);

  Role role_;
  Lane& lane_;
  ClientContext& context_;
  Random random_;
  Session session_;
  std::optional<Address> redirected_to_;
  std::optional<Address> failed_at_;
};

}  // namespace quorate::drill
