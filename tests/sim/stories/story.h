// A formed cluster under load, and the words in which stories are told. Every check of the simulator runs
// throughout. With STORY_TRACE=1 (or 2, or 3) a story prints its trace.
#pragma once

#include <gmock/gmock.h>

#include "cluster/wire/messages.h"
#include "sim/clients.h"
#include "sim/health.h"
#include "sim/operator.h"
#include "sim/words.h"

namespace quorate::sim {

inline Plan with_memory_acks(Plan plan) {
  plan.replication.ack_after = replication::AckAfter::kMemory;
  return plan;
}

// After some seconds of writes, a load takes long enough for a primary to be asked about it.
inline Plan with_slow_loads(Plan plan) {
  plan.replication.frame_bytes = 64;
  plan.storage.segment_bytes = 3000;
  plan.command_gap = 5ms;
  plan.thread_lag = 4ms;
  return plan;
}

// For a story of OpenBugs, which fails once it no longer shows its bug. If the bug is fixed, the story
// becomes an ordinary one. If only the timing has changed, the story must be mended until it shows the bug
// again.
inline void expect_failure(bool right, std::string_view outcome) {
  ASSERT_FALSE(right) << "The story no longer shows its bug: " << outcome;
  fmt::print("fails as expected: {}\n", outcome);
}

class Story : public World {
 public:
  explicit Story(const Plan& plan, void (*before_creation)(Story&) = nullptr);

  Instant now() const { return stage.now(); }
  const cluster::Record& record(unsigned shard) const;
  Nodes copies(unsigned shard) const;
  NodeNumber primary(unsigned shard) const { return copies(shard).front(); }
  NodeNumber candidate(unsigned shard) const { return copies(shard).at(1); }
  Slot key_of(unsigned shard) const;

  Outcome write(NodeNumber node, unsigned shard) { return clients.call(node, {key_of(shard), true}); }
  Outcome read(NodeNumber node, unsigned shard) { return clients.call(node, {key_of(shard), false}); }
  // Runs until all of `slots` have taken a write again, for 20 s at most, and returns the seconds that took.
  double outage(const SlotSet& slots = SlotSet::all());
  // Runs until the node, or any node, reaches that moment.
  NodeNumber await(std::string_view moment, NodeNumber node = kNobody);
  // Drops every message of this kind for which `wanted` holds, until the filter is replaced.
  template <typename Message>
  void drop(std::function<bool(NodeNumber from, NodeNumber to, const Message&)> wanted) {
    filter = [wanted](NodeNumber from, NodeNumber to, std::string_view bytes) {
      const cluster::Message message = message_in(bytes);
      return !std::holds_alternative<Message>(message) || !wanted(from, to, std::get<Message>(message));
    };
  }
  template <typename... Messages>
  static Packets kinds() {
    return ((1ULL << cluster::Message(Messages{}).index()) | ...);
  }
  void deliver(NodeNumber from, NodeNumber to, const cluster::Message& message);  // At once.
  // Restarts the dead and mends the network. The cluster must return to full strength, with nothing lost.
  void heal();

  Clients clients;
};

// While it lives, every story has folders of this kind, whatever its plan says.
class WithFolders {
 public:
  explicit WithFolders(Folders folders);
  ~WithFolders();
};

// Tells a story with each kind of folder that can be put back.
void tell_with_any_folders(void (*story)());

}  // namespace quorate::sim

// A TEST that reports a broken promise in words.
#define STORY(suite, name)                                  \
  void tell_##name();                                       \
  TEST(suite, name) {                                       \
    try {                                                   \
      tell_##name();                                        \
    } catch (const Violation& violation) {                  \
      FAIL() << violation.kind << ": " << violation.detail; \
    }                                                       \
  }                                                         \
  void tell_##name()

// The same, once with each kind of folder.
#define FOLDER_STORY(suite, name)                           \
  void tell_##name();                                       \
  TEST(suite, name) { tell_with_any_folders(tell_##name); } \
  void tell_##name()
