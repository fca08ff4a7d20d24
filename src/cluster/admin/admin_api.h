// Takes administration requests (docs/admin-api.md), and answers each at once or when its work is done.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/admin/departure.h"
#include "cluster/admin/recovery.h"
#include "cluster/context.h"
#include "cluster/detection/detector.h"
#include "cluster/gossip/gossip.h"

namespace quorate::cluster {

class AdminApi {
 public:
  AdminApi(Context& context, AcceptorStore& store, Gossip& gossip, const Detector& detector)
      : context_(context), store_(store), gossip_(gossip), detector_(detector) {}

  void request(RequestId id, std::string_view verb, std::string_view json);
  void on(const Sender& from, const Drain& drain);
  void on(const Sender& from, const PreVoteReply& present);
  void turn();

 private:
  // Called each turn until it returns the answer, or throws.
  using Work = std::function<std::optional<std::string>()>;
  struct Open {
    RequestId id;
    std::string verb;
    std::string json;
    Work work;
  };

  Work start(const std::string& verb, const std::string& json);
  Work start_status();
  Work start_failover();
  bool finish(Open& open);

  Context& context_;
  AcceptorStore& store_;
  Gossip& gossip_;
  const Detector& detector_;
  Departure departure_{context_, store_};
  Recovery recovery_{context_};
  RollCall voters_{context_, RollCall::Scope::kMajority};
  Instant doubtful_until_{};  // This node has lately failed to reach another.
  std::vector<Open> open_;
};

}  // namespace quorate::cluster
