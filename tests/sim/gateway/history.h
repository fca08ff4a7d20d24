// What applications sent through the gateways and got back, and the check of it against the data at the end.
//
// Each key is a list to which writes add unique values, so the list shows which writes ran, and in what
// order.
#pragma once

#include <deque>

#include "resp/reply.h"
#include "sim/gateway/cluster.h"

namespace quorate::sim::gateways {

struct Operation {
  enum class Kind {
    kPush,     // Adds `value`, and gets the list's length.
    kLength,   // Gets the list's length.
    kOffer,    // Adds `value` to the key's queue.
    kTake,     // Waits for a value from that queue, and moves it to a second list.
    kDelete,   // Deletes `key` and `value`, which are keys in different slots that it has just written.
    kCount,    // Lists the keys that were written before the faults began, of which there are `value`.
    kNothing,  // A step whose reply says nothing about data.
  };

  Kind kind;
  unsigned client = 0;
  std::string key;
  std::string value;
  std::optional<std::int64_t> watched_length;  // For a push under WATCH: the length that it read.
  bool keyless = false;  // A script that names no key. It fails unless it lands on the key's shard.
  Instant sent_at;
  Instant answered_at = kNever;
  resp::Reply reply;

  bool in_doubt() const {
    return answered_at == kNever || (reply.is_error() && reply.text.starts_with("INDOUBT"));
  }
  bool done() const { return !in_doubt() && !reply.is_error() && !reply.is_null(); }
  bool refused() const { return !in_doubt() && !done(); }
};

// In the order in which they were sent.
using History = std::deque<Operation>;

// Runs a read on the data at the end.
using Read = std::function<resp::Reply(const std::vector<std::string>&)>;

void check_against(const History& history, const Read& read, Stage& stage);
void check(const History& history, auto& cluster, Stage& stage) {
  check_against(
      history, [&](const std::vector<std::string>& command) { return cluster.read(command); }, stage);
}

}  // namespace quorate::sim::gateways
