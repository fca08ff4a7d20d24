// Counts the writes that a migration has made at its target, as the target's own statistics count them. Safe
// from any thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/slots.h"

namespace quorate::migrate {

class OwnWrites {
 public:
  struct Count {
    std::uint64_t writes = 0;
    std::uint64_t breaks = 0;  // Two counts of writes can be compared only if they agree in this.
  };

  // `work` sends writes to those slots, and notes each that succeeds. If it throws, some may have run
  // unnoted.
  void send(const SlotSet& slots, absl::FunctionRef<void()> work) {
    std::unique_lock turn(turnstile_);
    const std::shared_lock lock(in_flight_);
    turn.unlock();
    try {
      work();
    } catch (...) {
      slots.for_each([&](Slot slot) { ++breaks_[slot]; });
      throw;
    }
  }
  void note(Slot slot) { ++writes_[slot]; }

  void with_none_in_flight(absl::FunctionRef<void()> work) {
    const std::lock_guard turn(turnstile_);
    const std::lock_guard lock(in_flight_);
    work();
  }
  Count count(const SlotSet& slots) const {
    Count count;
    slots.for_each([&](Slot slot) { count = {count.writes + writes_[slot], count.breaks + breaks_[slot]}; });
    return count;
  }

 private:
  using BySlot = std::vector<std::atomic<std::uint64_t>>;

  std::mutex turnstile_;  // So that senders which overlap cannot keep a count waiting for ever.
  std::shared_mutex in_flight_;
  BySlot writes_ = BySlot(kSlotCount);
  BySlot breaks_ = BySlot(kSlotCount);
};

}  // namespace quorate::migrate
