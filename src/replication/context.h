// What every role works with. It belongs to the ShardCopy and outlives them.
#pragma once

#include <fmt/core.h>

#include "base/testing.h"
#include "replication/copy.h"
#include "replication/host.h"
#include "replication/standing.h"
#include "replication/stream_room.h"

namespace quorate::replication {

struct Context {
  Context(NodeId own_node, const Options& settings, Dataset& dataset, Disk& disk, Host& driver,
          std::uint64_t seed)
      : node(own_node),
        options(settings),
        host(driver),
        random(seed),
        copy(options, dataset, disk, random, counters, [&driver] { return driver.processor_time(); }) {}

  template <typename... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    host.report(Note{fmt::format(format, std::forward<Args>(args)...)});
  }
  void note_bad_data(std::string text) { host.report(Note{.text = std::move(text), .bad_data = true}); }

  // Ends the copy, and starts an empty one under a new id.
  void discard_copy(bool free_disk) { copy.discard(CopyId(random.nonzero()), free_disk); }

  // The View's tenure lacks committed writes of that one. Unless an operator gave them up, its shard stops.
  void expose(Tenure writer) {
    if (view->recovery <= writer && !QUORATE_BROKEN("F6_stops")) exposed = view->tenure;
  }
  // Meanwhile the copy keeps its data, which the operator may prefer.
  bool awaits_recovery() const { return exposed && view->recovery <= exposed && !view->slots.empty(); }

  const Timing& timing() const { return options.timing; }
  bool doubts_role() const { return !standing.is_vouched_for(view->recovery); }

  const NodeId node;
  Options options;  // Only backlog_bytes changes.
  const std::size_t most_backlog_bytes = options.backlog_bytes;
  Host& host;
  Random random;
  Counters counters;
  Copy copy;
  std::optional<View> view;  // Always set while there is a Follower or a Primary.
  std::optional<Pause> pause;
  // The slots of data that must be set aside before the copy takes any role (R4), and the end of the last
  // that was.
  std::optional<SlotSet> overruled;
  Position set_aside_at;
  Tenure exposed;           // The last of this shard that was found to lack committed writes (F6).
  History primary_history;  // Of the last primary that has answered this copy, or its own as the primary.
  Duration pace{};          // The least time between a primary's rounds.
  std::uint64_t users = 0;  // As ShardCopy::users.
  Standing standing;
  bool short_of_memory = false;
  StreamRoom stream_room;
  feed::Millis time = 0;  // As ShardCopy::set_time.
  std::optional<feed::Doubt> time_doubt;
  Round last_round;  // The last one sealed, in any tenure.
};

}  // namespace quorate::replication
