// The map's only writer. It merges news, logs what an operator would want to know, and remembers what the
// changes call for: a save, or new routes.
#pragma once

#include <map>
#include <span>

#include "cluster/runtime/event_log.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/wire/messages.h"

namespace quorate::cluster {

class Learner {
 public:
  // What the map has gained since it was saved.
  struct Unsaved {
    bool useful = false;  // Worth having after a restart.
    bool needed = false;  // A bar, or what S14 may need after a power cut: a shard peer's new incarnation.
  };

  Learner(LocalMap& map, const Timing& timing, const Timers& timers, EventLog& log)
      : map_(map), timing_(timing), timers_(timers), log_(log), last_trouble_(timers.now()) {}

  // Each returns whether it was news.
  bool learn(const NodeEntry& entry);
  bool learn(const Record& record);
  bool learn(const Goal& goal) { return map_.merge(goal); }
  bool learn(Roll roll);  // Refused unless the map holds() it (S12).
  void learn(const News& news);
  void heard_from(const Header& sender) { map_.note_heard(sender.node, sender.run); }
  void note_starved(const NodeId& node, RunId run, bool starved) { map_.note_starved(node, run, starved); }
  void note_sure_number(std::uint64_t number) { map_.sure_number = std::max(map_.sure_number, number); }
  void note_clock(bool is_beyond_proof) { map_.clock_is_beyond_proof = is_beyond_proof; }

  void publish(const NodeEntry& self) { map_.overwrite(self); }
  void set_home(std::optional<ShardId> home) { map_.home = home; }
  void join(ClusterId cluster);  // Any roll of a former cluster goes, and so does the bar of its recovery.
  void bar(std::string_view why);
  // From the folder, so none of it is news.
  void restore(ClusterId cluster, std::span<const Record> records, std::span<const NodeEntry> others,
               const Goal& goal, const Roll& roll);

  Unsaved unsaved() const { return unsaved_; }
  void mark_saved() { unsaved_ = {}; }
  Instant last_trouble() const { return last_trouble_; }  // A node failed, came back or restarted.
  // The same, but a node that does so again and again counts only at first.
  Instant last_new_trouble() const { return last_new_trouble_; }
  Instant steady_from(const NodeId& node) const;  // Its last trouble is then long enough ago.
  // Whether a record since the last call has changed who serves some slot.
  bool take_rerouted() { return std::exchange(rerouted_, false); }

 private:
  // One node's troubles, with no calm between them.
  struct Spell {
    Instant began{};
    Instant ends{};
  };

  void note_trouble(const NodeId& node);

  LocalMap& map_;
  const Timing& timing_;
  const Timers& timers_;
  EventLog& log_;
  Instant last_trouble_;
  Instant last_new_trouble_ = last_trouble_;
  std::map<NodeId, Spell> spells_;
  Unsaved unsaved_;
  bool rerouted_ = false;
};

}  // namespace quorate::cluster
