// Counts the writes that a migration may have made at a Redis or Valkey target, by the names that the
// target's own statistics use. Safe from any thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <shared_mutex>

#include "client/cluster_client.h"
#include "tools/migrate/side.h"

namespace quorate::migrate {

// Of the commands that a migration sends for keys.
bool is_write(const Command& command);

class OwnWrites {
 public:
  using Send = absl::FunctionRef<std::vector<resp::Reply>()>;

  // Counts the commands that succeed, or all of them if `send` throws.
  std::vector<resp::Reply> counting(const std::vector<client::Routed>& commands, Send send);
  void with_none_in_flight(absl::FunctionRef<void()> work);
  WriteCounts count(const SlotSet& slots) const;
  // Whether a primary may have sent its replicas this command unasked, because of the migration's writes.
  bool may_cause(const std::string& name) const;

 private:
  void note(const client::Routed& routed);

  std::mutex turnstile_;  // So that senders which overlap cannot keep a count waiting for ever.
  std::shared_mutex in_flight_;
  mutable std::mutex mutex_;
  std::map<std::string, std::vector<std::uint64_t>> by_slot_;
};

}  // namespace quorate::migrate
