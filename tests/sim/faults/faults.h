// Random faults, within the bounds that the design states: until the cluster is back at full strength, at
// most one folder is older, corrupt or empty, or else one of each shard on nodes that hold no seat, or
// all but one of a single shard are older.
#pragma once

#include <array>
#include <map>

#include "sim/world.h"

namespace quorate::sim {

class Faults {
 public:
  // Draws the kinds that this run will use, because some bugs hide unless other faults are absent.
  // The world's plan outranks the draw, if it has any.
  explicit Faults(World& world);

  const FaultPlan& plan() const { return plan_; }
  void start();
  // Undoes every fault, and makes no more.
  void stop();

 private:
  struct Kind {
    const char* name;  // In stored plans.
    void (Faults::*strike)(const Nodes& victims, Duration lasting);
    std::array<unsigned, kMixes> weights;
  };

  void strike_next();
  void strike(const Nodes& victims);
  void aim(std::string_view moment, NodeNumber node);
  Nodes draw_victims();
  ShardId any_shard();
  void undo_after(Duration delay, Task undo);
  // The same, for a fault that can keep a running node from being heard.
  void hide_for(Duration delay, Task undo);
  void restart_after(NodeNumber node, Duration delay);
  void start_once_stopped(NodeNumber node);
  void back_up(NodeNumber node);
  void spoil(NodeNumber node);
  void stop_all(Task then);
  void restore_any(const std::map<ShardId, cluster::Record>& copied, Duration lasting);
  Nodes choose_older(ShardId shard, const Nodes& stopped);
  void strike_once_logged(ShardId shard, Instant until, Duration lasting);
  void note(const char* what, const Nodes& victims, Duration lasting);
  void for_processes(const Nodes& victims, const std::function<void(Process&)>& act);

  void kill(const Nodes& victims, Duration lasting);
  void kill_during_disk_work(const Nodes& victims, Duration lasting);
  void crash_loop(const Nodes& victims, Duration lasting);
  void terminate(const Nodes& victims, Duration lasting);
  void cut_power(const Nodes& victims, Duration lasting);
  void spoil_folder(const Nodes& victims, Duration lasting);
  void cold_start(const Nodes& victims, Duration lasting);
  void restart_all(const Nodes& victims, Duration lasting);
  void roll_back_a_shard(const Nodes& victims, Duration lasting);
  void restore_folders(const Nodes& victims, Duration lasting);
  void leave_one_copy(const Nodes& victims, Duration lasting);
  void readdress(const Nodes& victims, Duration lasting);
  void pause(const Nodes& victims, Duration lasting);
  void sicken(const Nodes& victims, Duration lasting);
  void starve(const Nodes& victims, Duration lasting);
  void partition(const Nodes& victims, Duration lasting);
  void degrade_network(const Nodes& victims, Duration lasting);
  void congest(const Nodes& victims, Duration lasting);
  void censor(const Nodes& victims, Duration lasting);
  void reset_links(const Nodes& victims, Duration lasting);
  void trouble_disk(const Nodes& victims, Duration lasting);
  void skew_clock(const Nodes& victims, Duration lasting);
  void hand_over(const Nodes& victims, Duration lasting);
  void drain(const Nodes& victims, Duration lasting);
  void forget(const Nodes& victims, Duration lasting);
  void change_ack_after(const Nodes& victims, Duration lasting);
  void reshard(const Nodes& victims, Duration lasting);

  World& world_;
  Stage& stage_;
  std::vector<Kind> kinds_;  // Each as often as its weight.
  FaultPlan plan_;
  bool running_ = false;
  unsigned spell_ = 0;  // Counts the calls of start().
  std::string_view aimed_at_;
  std::map<unsigned, Task> undos_;
  unsigned last_undo_ = 0;
  bool backups_kept_ = false;  // They are about to be put back.
  bool folder_spoiled_ = false;
  std::vector<bool> backed_up_with_seat_;
};

}  // namespace quorate::sim
