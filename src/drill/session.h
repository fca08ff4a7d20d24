// One client's connections. It sends an operation once, to the node that it is told to, and records what came
// back. It never follows a redirect or retries. For one thread.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "check/history.h"
#include "client/client.h"

namespace quorate::drill {

class Session {
 public:
  Session(client::Access access, Duration timeout, std::size_t most_connections)
      : access_(std::move(access)), timeout_(timeout), most_connections_(most_connections) {}

  // Fills in the operation's times, outcome, replies, server and, if `fenced`, its fence. A connection that
  // cannot be made is a refusal.
  void perform(const Address& node, check::Operation& operation, bool fenced) {
    perform(node, {&operation, 1}, fenced);
  }
  void perform(const Address& node, std::span<check::Operation> pipeline, bool fenced);

  // Sends a command and hangs up before the answer.
  void send_and_hang_up(const Address& node, const check::Command& command, Duration after);

  // True if the next transaction sent to `node` is guarded by this WATCH, provided nothing fails first.
  bool watch(const Address& node, const std::string& key);
  void connect(const Address& node);  // If it can.
  void disconnect(const Address& node) { clients_.erase(node); }

 private:
  client::Client& client(const Address& node);

  client::Access access_;
  Duration timeout_;
  std::size_t most_connections_;
  std::map<Address, client::Client> clients_;
};

// Where a MOVED refusal points.
std::optional<Address> redirection(const check::Operation& operation);

// Whether it failed because its shard was short of memory or disk.
bool found_no_room(const check::Operation& operation);

}  // namespace quorate::drill
