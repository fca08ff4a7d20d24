// Decides whether a client's next request runs, waits or is refused, so that its retries keep their order
// (S6).
#pragma once

#include <variant>

#include "serving/client.h"
#include "serving/router.h"
#include "serving/stats.h"

namespace quorate::serving {

struct Run {};
// Offer the request again by then, and after any event that may have changed the gate or the routing.
struct Wait {
  Instant until;
};
using Decision = std::variant<Run, Wait, Refusal>;

class Admission {
 public:
  using Gate = replication::Gate;

  // A client that has closed its end may still be reading, but more likely it has given up.
  static constexpr Duration kHoldAfterHangUp = 100ms;

  Admission(Router& router, Stats& stats) : router_(router), stats_(stats) {}

  // For the request at the client's position. Unless it is to wait, the caller must do as it is told.
  Decision decide(Client& client, const Need& need, Gate gate, Instant now) {
    if (gate != Gate::kOpen || client.order_) [[unlikely]]
      return examine(client, need, gate, now);
    return run(client, need);
  }
  // Until when a request that is waiting may go on doing so.
  Instant hold_until(const Client& client, const Need& need, Gate gate, Instant now);

  // For a read that ran, and whose reply is abandoned.
  Refusal refuse_unconfirmed(Client& client, std::optional<Slot> slot);

  Instant last_redirect() const { return last_redirect_; }

 private:
  Run run(Client& client, const Need& need) {
    if (need.write) router_.note_open_for_writes();
    client.waiting_since = kNever;
    return {};
  }
  Decision examine(Client& client, const Need& need, Gate gate, Instant now);
  std::optional<Refusal> earlier_refusal(const Client& client, const Need& need) const;
  Refusal refuse(Client& client, const Refusal& refusal, Instant now);
  void count(const Refusal& refusal);

  Router& router_;
  Stats& stats_;
  Instant last_redirect_{};
};

}  // namespace quorate::serving
