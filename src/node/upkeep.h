// The keyspace's work between commands: expiry, forgetting gateways' sessions, freeing and defragmenting.
#pragma once

#include "keyspace/heap/defragmenter.h"
#include "keyspace/keyspace.h"
#include "node/clients/dispatcher.h"
#include "node/imports.h"

namespace quorate::node {

class Upkeep {
 public:
  Upkeep(keyspace::Keyspace& data, replication::ShardCopy& replica, Dispatcher& dispatcher,
         const Imports& imports)
      : data_(data), replica_(replica), dispatcher_(dispatcher), imports_(imports) {}

  // Call it every turn, once the keyspace knows which slots it serves. Returns when it is next due.
  Instant tick(Instant now);
  void hurry(bool memory_is_needed) { hurry_ = memory_is_needed; }
  const keyspace::Defragmenter& defragmenter() const { return defragmenter_; }

 private:
  void sweep_sessions(Instant now);
  void expire(Instant now);
  void replicate();

  keyspace::Keyspace& data_;
  replication::ShardCopy& replica_;
  Dispatcher& dispatcher_;
  const Imports& imports_;
  keyspace::Defragmenter defragmenter_{data_.store()};
  bool hurry_ = false;
  Instant next_expiry_{};
  Instant next_session_sweep_{};
};

}  // namespace quorate::node
