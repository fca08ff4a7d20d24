// Confirms a contested primary's rounds with a majority of the voters, in place of its replicas (S19).
#pragma once

#include "cluster/shard/orders.h"
#include "cluster/state/tally.h"
#include "cluster/transport/canvass.h"

namespace quorate::cluster {

class TenureCheck {
 public:
  TenureCheck(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Orders& orders)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        orders_(orders),
        canvass_(map, timing, timers, outbox) {}

  void on(const replication::Confirm& confirm) { wanted_ = confirm; }
  void on(const Sender& from, const TenureAnswer& answer);
  void on(const Sender& from, const NotHere& not_here);
  void heard_from(const NodeId& node);
  void turn();

  // A rival's claim keeps the voters from confirming it, and only a ballot can tell what became of that.
  bool challenged(const Record& record) const { return challenged_ == record.epoch; }
  // While the voters confirm nothing: one of them that has long answered no probe, and is not FAIL.
  std::optional<NodeId> voter_beyond_the_cut() const;

 private:
  struct Silence {
    NodeId voter;
    Instant since;
  };

  void probe_one_of(std::vector<NodeId> voters);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Orders& orders_;
  Canvass canvass_;
  std::optional<replication::Confirm> wanted_;
  std::optional<replication::Confirm> asked_;
  std::uint64_t nonce_ = map_.run.value;
  std::uint64_t roll_ = 0;
  Tally tally_;
  Instant next_question_{};
  Epoch challenged_;
  std::optional<Silence> silence_;
  std::size_t voters_tried_ = 0;
};

}  // namespace quorate::cluster
