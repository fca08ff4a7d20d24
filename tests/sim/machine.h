// What outlasts a node's process: its labels, its folder and its shared memory.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "base/address.h"
#include "base/protocol.h"
#include "cluster/output.h"
#include "sim/lists.h"
#include "sim/stage.h"
#include "sim/volume.h"

namespace quorate::sim {

class Cores;
class Process;

struct Folder {
  NodeId id;
  cluster::Files agent_files;
  Volume volume;
  cluster::FoundSeal seal;

  Folder copy() const { return {id, agent_files, volume.copy(), seal}; }  // As a snapshot of the disk.
};

struct HostMemory {
  Rings rings;
  std::optional<cluster::Receipt> receipt;
};

struct Machine {
  NodeNumber number = 0;
  Address address;
  std::optional<Address> further_seed;  // From an operator.
  unsigned host = 0;
  unsigned rack = 0;
  std::string zone;
  ProtocolLevel highest_level = highest_protocol_level();  // Of the release that is installed.

  Folder folder;
  std::optional<Folder> backup;
  bool is_image = false;  // Its folder was put back with its seal whole, and has not been started since.
  unsigned starts = 0;    // Since its folder was empty.
  bool born_here = true;  // Its folder has had no other address, and no damage.
  bool seated_since_backup = false;
  std::vector<RunId> past_runs;
  std::size_t spoiled_runs = 0;          // So many of them had ended when its folder was last damaged.
  std::size_t runs_without_receipt = 0;  // And so many when it last lost its receipt.
  Rings rings;
  std::optional<cluster::Receipt> receipt;
  std::map<Slot, Value> set_aside;  // What its copies have saved for the operator.
  std::string tail_set_aside;       // The entries of the last tail that it has saved.
  bool ever_corrupted = false;
  bool powered = true;
  std::optional<replication::AckAfter> ack_after;  // If it is no longer the plan's.
  DiskTrouble disk_trouble = DiskTrouble::kNone;
  bool disk_troubled_this_run = false;
  Duration sync_time{};
  Duration wall_error{};   // Of its next run's clock.
  Cores* cores = nullptr;  // Null if its threads cost nothing.

  Process* process = nullptr;  // Null while it is down.

  // Whether the table that this run left is still there, and whether its receipt is too.
  bool has_table_of(RunId run) const { return runs_before(run) >= spoiled_runs; }
  bool has_receipt_of(RunId run) const {
    return has_table_of(run) && runs_before(run) >= runs_without_receipt;
  }
  std::size_t runs_before(RunId run) const { return std::ranges::find(past_runs, run) - past_runs.begin(); }

  void lose_receipt() {
    receipt.reset();
    runs_without_receipt = past_runs.size();
  }
};

}  // namespace quorate::sim
