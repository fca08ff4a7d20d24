// A tenure whose primary is to be replaced, as one of the shard's other nodes sees it. It says when it is
// this node's turn to stand, so that candidates do not outbid each other.
#pragma once

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"

namespace quorate::cluster {

class Vacancy {
 public:
  Vacancy(const Timing& timing, Tenure tenure, Instant now, Random& random);

  Tenure tenure() const { return tenure_; }
  void rival_at_work(Instant now, std::uint64_t answers);
  // Once this node's ballot is `under_way`, no rival puts it off. Only the first candidate stands before
  // `rival_due`.
  Instant turn_to_stand(const LocalMap& map, const Record& record, bool under_way, Instant rival_due) const;

  // A node that cannot fill the vacancy asks the voters now and then whether another has done so.
  Instant turn_to_settle() const;
  void began_settling(Instant now);

 private:
  const Timing& timing_;
  const Tenure tenure_;
  const Instant since_;
  Instant rival_seen_{};
  std::uint64_t rival_answers_ = 0;
  Instant rival_gained_ = since_;  // When that last rose.
  Instant settle_at_;
  Duration settle_wait_;
};

}  // namespace quorate::cluster
