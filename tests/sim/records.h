// Every record that has been chosen, and what has become of each copy: knowledge that no node has.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/output.h"
#include "cluster/state/map.h"
#include "cluster/state/record.h"
#include "sim/stage.h"

namespace quorate::sim {

class Records {
 public:
  struct Copy {
    NodeNumber node = 0;
    bool proved = false;  // A later run has found that its log is complete.
    bool lost_power = false;
    bool moved = false;    // Its node has taken a new address since.
    bool damaged = false;  // Its folder was emptied, corrupted or rolled back.
  };

  Records(Stage& stage, unsigned full_size) : stage_(stage), full_size_(full_size) {}

  // ---- Checks ----

  void claimed(const cluster::Proposal& claim);
  void chosen(const cluster::Record& record);
  // Whoever holds the roll of a number holds the same one (S11 to S13). Returns whether it is new.
  bool check_roll(NodeNumber node, const cluster::Map& map);
  // The roll before this one, if it has been seen and this one was renewed from disks (R1).
  const cluster::Roll* before_cold_renewal(const cluster::Map& map) const;
  // A copy runs commands only under a chosen record that makes it the slot's primary (S8).
  void check_server(NodeNumber node, const replication::View& view, Slot slot);
  // A FAIL, a record and a roll each need a majority.
  void check_majority(NodeNumber node, const cluster::Event& event);

  // ---- Copies ----

  // A proof that was found on a troubled disk may not be synced yet.
  void saw(NodeNumber node, const replication::Status& status, bool disk_troubled);
  void lost_power(NodeNumber node);
  void moved(NodeNumber node);
  void damaged(NodeNumber node);
  // So many voters have older folders that the next renewal may forget the latest records (R3).
  void voters_may_forget();
  const Copy& copy(CopyId id) const { return copies_.at(id); }
  // There has been a cold renewal since the record's primary was last known to be running (R3).
  bool is_in_doubt(const cluster::Record& record) const;
  bool all_damaged(const cluster::Record& record) const;
  // Whether S14, or a live copy, obliges the shard to serve again with no operator. Synced logs count
  // only `by_synced_logs`.
  bool can_come_back(const cluster::Record& record, bool by_synced_logs) const;

  // The claim that a chosen record builds on, if no node has seen that chosen. It holds all the same.
  const cluster::Record* unnoticed_base(const cluster::Record& record) const;
  // Whether any record of that shard since this one has left the copy out.
  bool ever_dropped(const cluster::Record& since, CopyId copy) const;
  // The nodes that every record of that shard since this one has named, and those that any has.
  std::pair<std::set<NodeId>, std::set<NodeId>> nodes_since(ShardId shard, Epoch since) const;
  // The shard has had no slots in a later tenure, so it may have been formed again with no data.
  bool has_been_bare_since(Tenure tenure) const;
  // Of the last record up to this one that had two copies in sync. None if a recovery has come since.
  Tenure last_tenure_with_replicas(const cluster::Record& record) const;
  // The newest of each shard that has not retired.
  const std::map<ShardId, cluster::Record>& newest() const { return newest_; }
  // Null while the slot is between owners.
  const cluster::Record* owner(Slot slot) const;

 private:
  std::uint64_t cold_floor_of(Epoch epoch) const;
  void check_discard(NodeNumber node, bool keeps_log = false);
  void check_order(const cluster::Record& earlier, const cluster::Record& later);

  Stage& stage_;
  unsigned full_size_;
  std::set<Epoch> forgettable_;
  std::map<Epoch, cluster::Proposal> claims_;
  std::map<ShardId, std::map<Epoch, cluster::Record>> chosen_;
  std::map<ShardId, cluster::Record> newest_;
  std::map<std::pair<ClusterId, std::uint64_t>, cluster::Roll> rolls_;
  std::set<std::uint64_t> cold_floors_{0};  // Of every roll so far.
  std::map<CopyId, Copy> copies_;
  std::map<NodeNumber, CopyId> live_copies_;
};

}  // namespace quorate::sim
