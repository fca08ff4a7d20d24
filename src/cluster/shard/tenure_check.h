// Confirms a contested primary's rounds with a majority of the voters, in place of its replicas (S19).
#pragma once

#include "cluster/shard/orders.h"
#include "cluster/state/tally.h"
#include "cluster/transport/canvass.h"

namespace quorate::cluster {

class TenureCheck {
 public:
  TenureCheck(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Orders& orders)
      : map_(map), timing_(timing), timers_(timers), orders_(orders), canvass_(map, timing, timers, outbox) {}

  void on(const replication::Confirm& confirm) { wanted_ = confirm; }
  void on(const Sender& from, const TenureAnswer& answer);
  void turn();

  // A rival's claim keeps the voters from confirming it, and only a ballot can tell what became of that.
  bool challenged(const Record& record) const { return challenged_ == record.epoch; }

 private:
  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Orders& orders_;
  Canvass canvass_;
  std::optional<replication::Confirm> wanted_;
  std::optional<replication::Confirm> asked_;
  std::uint64_t nonce_ = map_.run.value;
  std::uint64_t roll_ = 0;
  Tally tally_;
  Instant next_question_{};
  Epoch challenged_;
};

}  // namespace quorate::cluster
