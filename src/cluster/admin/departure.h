// A planned stop: hand over, leave the in-sync set and the roll, and save the map.
#pragma once

#include <optional>

#include "cluster/context.h"
#include "cluster/paxos/acceptor_store.h"

namespace quorate::cluster {

class Departure {
 public:
  Departure(Context& context, AcceptorStore& store) : context_(context), store_(store) {}

  void begin();
  // Once the node may stop: whether it handed over all that it could have.
  std::optional<bool> turn();

 private:
  std::optional<bool> progress();
  bool whole_shard_leaving() const;
  bool relief_coming(const Record& record) const;

  Context& context_;
  AcceptorStore& store_;
  Instant began_ = kNever;
  Instant ended_ = kNever;
  std::optional<bool> clean_;
};

}  // namespace quorate::cluster
