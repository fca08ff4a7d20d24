// Brings one Petition to a coordinator, and repeats it until that has ruled. A coordinator that says it is at
// work is given more time, and one that is silent is passed over.
#pragma once

#include <optional>

#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Petitioner {
 public:
  Petitioner(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox) {}

  void open(Petition::Request request, bool urgent);
  void close() { petition_.reset(); }
  bool on(const Ruling& ruling);  // Returns whether it is on the open petition.
  void turn();                    // It closes a petition that no coordinator rules on.

  bool is_open() const { return petition_.has_value(); }

 private:
  Duration pause() const { return timing_.first_repeat(map_.seats()) + 8 * outbox_.round_trip(); }
  void turn_to(const NodeEntry* coordinator);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  std::optional<Petition> petition_;
  const NodeEntry* coordinator_ = nullptr;
  unsigned passed_over_ = 0;
  bool doubted_ = false;  // The coordinator has not answered the last try, or the one before it was lost.
  Backoff timer_;
  Instant pass_over_at_;
  Instant until_;
};

}  // namespace quorate::cluster
