// Looks over a node about once a second, and keeps its Health up to date.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "cluster/state/vitals.h"
#include "node/bus/bus.h"
#include "node/figures.h"
#include "node/folder_alarm.h"

namespace quorate::node {

class Checkup {
 public:
  Checkup(Health& health, Bus& bus, const std::string& folder, net::Errands& errands);

  void run(const Figures& node, Instant now);

 private:
  // Makes a state of a count of refusals, so that a node on the edge does not flood the log and the bus.
  class Recent {
   public:
    bool grew(std::uint64_t count, Instant now);
    void forget() { until_ = {}; }

   private:
    std::uint64_t seen_ = 0;
    Instant until_{};
  };

  void check_limits(const Figures& node, Instant now);
  void check_overload(const Figures& node, Instant now);
  void check_copy(const Figures& node, Instant now);
  void check_clock(const Figures& node);
  void publish(const Figures& node);

  Health& health_;
  Bus& bus_;
  FolderAlarm damage_;
  cluster::Vitals published_;
  Recent out_of_memory_;
  Recent rejected_;
  Recent closed_for_memory_;
  std::map<std::string, Recent> shed_;  // By user.
  Recent failed_snapshots_;
  Recent declined_moves_;
  std::chrono::seconds clock_error_{};  // As last reported.
};

}  // namespace quorate::node
