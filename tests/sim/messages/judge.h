// Knows what was published, confirmed and committed, and checks each subscriber against that at every step.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "messaging/ledger.h"
#include "sim/stage.h"

namespace quorate::sim::messages {

using messaging::Lane;

// A pattern is a prefix.
inline bool matches(std::string_view pattern, std::string_view channel) {
  return channel.starts_with(pattern);
}

struct Message {
  std::string channel;
  Instant published_at;
  const Message* previous;  // Its publisher's last, on any channel.
  bool of_write;
  messaging::Spread spread;  // At its node, as it leaves.
  bool confirmed = false;
  bool doubted = false;
  bool write_committed = false;
  bool logged = false;
  Instant logged_at;
  std::size_t uncounted = SIZE_MAX;  // How many more of the subscribers on the roster may hear it.
};

struct Subscriber {
  bool wants(std::string_view channel) const { return pattern ? matches(name, channel) : name == channel; }
  bool is_owed(const Message& message) const {
    return wants(message.channel) && message.published_at > confirmed_at;
  }

  NodeNumber node;
  std::string name;
  bool pattern;
  Instant since;
  Instant confirmed_at = kNever;
  std::size_t waits = 0;
  bool open = true;
  bool counted = false;                                 // A frame from the hub has confirmed it.
  std::array<std::uint64_t, messaging::kLanes> last{};  // The number of its last message in each lane.
  std::set<const Message*> heard;
};

class Judge {
 public:
  explicit Judge(Stage& stage) : stage_(stage) {}

  // Returns its text, which is its index.
  std::size_t publish(std::uint64_t publisher, const std::string& channel, bool of_write,
                      messaging::Spread spread);
  Message& message(std::string_view text) { return messages_.at(std::stoul(std::string(text))); }
  Message& message(std::size_t index) { return messages_.at(index); }
  void confirm(std::size_t index);
  // The lane's log has gained this entry on every copy.
  void commit(Lane lane, const messaging::Post& post, const messaging::Roster& roster);
  void hear(Subscriber& subscriber, const messaging::Post& post, messaging::Place place);
  // It must have had every message that was in its lane's log by then.
  void check_awake(const Subscriber& subscriber, Instant then) const;
  // Once all has healed.
  void check_complete(const Subscriber& subscriber) const;

  std::size_t deliveries() const { return deliveries_; }

 private:
  Stage& stage_;
  std::deque<Message> messages_;
  std::map<std::uint64_t, const Message*> latest_;
  std::array<std::vector<const Message*>, messaging::kLanes> logs_;  // Null for a notice of loss.
  std::size_t deliveries_ = 0;
};

}  // namespace quorate::sim::messages
