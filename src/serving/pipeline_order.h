// What one connection's refusals mean for the requests behind them (S6). A client sends a pipeline before it
// can see any refusal, and then retries what was refused. So a request that was already on its way must not
// run if it depends on a refused one, or the retry would reorder the two.
//
// A node and a gateway each keep one for a connection. Positions are those of the connection's input. Each
// `until` is where that input ended at the refusal.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "replication/progress.h"
#include "serving/refusal.h"

namespace quorate::serving {

class PipelineOrder {
 public:
  // The requests for its slot are refused too, or if it has none those for every slot.
  void add(const Refusal& refusal, std::uint64_t until);
  // A refused request named these keys, or with none for any key of the slot or shard.
  void add_keys(std::optional<Slot> slot, const replication::Footprint& keys, std::uint64_t position,
                std::uint64_t until);
  // A write was refused, which a later PUBLISH may announce.
  void add_write(std::uint64_t until) { write_until_ = std::max(write_until_, extend(until)); }
  // The same for a write that was left in doubt.
  void add_doubt(std::uint64_t until) { add_write(doubt_until_ = std::max(doubt_until_, until)); }
  // A request was held before it was refused. Those behind it have waited as long, and are not held again.
  void add_wait(std::uint64_t until) { wait_until_ = extend(until); }

  // With no slot, it gives only a refusal that had none.
  const Refusal* refusal_before(std::uint64_t position, std::optional<Slot> slot) const;
  // One that `counts`, for the slot or for every slot. With no slot, one for any slot will do.
  const Refusal* refusal_that_counts(std::uint64_t position, std::optional<Slot> slot,
                                     absl::FunctionRef<bool(const Refusal&)> counts) const;
  bool follows_refused_key(std::uint64_t position, Slot slot, const replication::Footprint& keys) const;
  bool follows_refused_write(std::uint64_t position) const { return position < write_until_; }
  bool follows_doubt(std::uint64_t position) const { return position < doubt_until_; }
  bool follows_wait(std::uint64_t position) const { return position < wait_until_; }
  // From here on, the client has sent its requests after it could see all of these refusals.
  bool ends_by(std::uint64_t position) const { return position >= end(); }
  std::uint64_t end() const { return latest_until_; }

 private:
  struct Earlier {
    std::uint64_t until = 0;
    Refusal refusal;
  };

  std::uint64_t extend(std::uint64_t until) {
    latest_until_ = std::max(latest_until_, until);
    return until;
  }

  absl::flat_hash_map<Slot, Earlier> by_slot_;
  Earlier of_all_slots_;
  std::uint64_t all_keys_until_ = 0;
  // By a key's hash, or by a slot for all its keys.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> keys_until_;
  std::size_t sweep_keys_at_ = 0;
  std::uint64_t write_until_ = 0;
  std::uint64_t doubt_until_ = 0;
  std::uint64_t wait_until_ = 0;
  std::uint64_t latest_until_ = 0;
};

}  // namespace quorate::serving
