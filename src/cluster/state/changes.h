// The changes that a ballot may make to a record (S9, S14, S15). Each is judged against the record that the
// voters returned, and gives nothing if it is not allowed or not needed.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/state/event.h"
#include "cluster/state/map.h"

namespace quorate::cluster {

struct Change {
  Record record;
  std::vector<Event> events;  // To log once it is chosen.
  bool needs_yield = false;   // Claim it only once the primary has drained.
};

// What a primary has been asked to put into its record.
struct WantedChanges {
  struct Eviction {
    CopyId copy;
    std::string reason;
    std::optional<replication::Symptom> early;  // As in replication::Evict.
    bool with_its_rack = false;                 // Then it does not matter how many hosts are slow elsewhere.
  };
  std::vector<Member> admit;
  std::optional<Member> logger;
  std::vector<Eviction> evict;
  std::optional<Move> begin_move;
  MoveId drop_move;
  MoveId abandon_move;
  bool retire = false;
  // A new shard stays bare, so that any node may form it again, until a restart would find its primary's
  // copy.
  bool may_stage = true;
  bool may_add = true;  // Every in-sync copy has saved the source's drop of the incoming range.
  // Every replica is running, and has said under this roll that it knows of no later tenure (R5). One of them
  // would have begun it.
  bool replicas_stand_by = false;
  bool laid = false;  // As replication::Laid says.
};

// `epoch` is the ballot's. The caller is the primary of `base`, in the tenure in which it is acting.
std::optional<Change> change_as_primary(const Map& map, const Record& base,
                                        const WantedChanges& wanted_changes, Epoch epoch);

// Takes over from a primary that is gone or has abdicated, with a live copy or a proven log.
std::optional<Change> take_over(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch);

// Takes over from a live primary, which stays in sync.
std::optional<Change> succeed(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch,
                              bool for_operator = false);

// The same from one that is slow, and so is dropped, if it can be spared.
std::optional<Change> relieve(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch,
                              const Sidelined& why);

// Takes over a dead shard with no proof, on an operator's word. `lay` is as in Revive.
std::optional<Change> revive(const Map& map, const Record& base, const NodeEntry& self, Epoch epoch,
                             const std::optional<Member>& lay = {});

// Starts a shard that has no slots. `base` is null if it has never had a record.
std::optional<Change> create_shard(const Map& map, const Record* base, const NodeEntry& self, Epoch epoch);

// Changes nothing, and so settles whether `base` is chosen.
Change confirm(const Map& map, const Record& base, const NodeEntry& self);

bool deposable(const Map& map, const Record& record);

}  // namespace quorate::cluster
