// One budget for all the memory of a node or a gateway. See journal/decisions/memory-budget.md.
//
// It goes by what the kernel charges, so nothing escapes it. What is left is the *room*. No part has a fixed
// share of that: each may keep what it holds, and grow into the room, short of what is kept for those of
// later ranks. So a part that is needed alone gets nearly all, and as the room runs out they give way in
// order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"
#include "memory/meter.h"

namespace quorate::memory {

// In the order in which they give way. The first two must free their excess within a turn.
enum class Rank : std::uint8_t {
  kCache,    // Losing it costs only time.
  kClients,  // Losing it closes a connection.
  kWork,     // It stops growing, and shrinks when it can.
};

// Whatever can grow large draws on the budget as one of these.
struct Part {
  std::string_view name;              // In INFO and metrics. Static.
  std::function<std::size_t()> held;  // Must be cheap.
  // Is told after each reading how much it may hold, which is under Budget::least() only for clients. Empty
  // for a part that is only shown.
  std::function<void(std::size_t)> allow;
  Rank rank = Rank::kWork;
  // How much of what it holds is receive buffers, which the kernel charges only as input fills them.
  std::function<std::size_t()> for_input;
};

// For one thread.
class Budget {
 public:
  static constexpr std::size_t kUnlimited = std::size_t{1} << 60;
  // A process needs this much beside its data, for its code and its fixed buffers.
  static constexpr std::size_t kLeastTotal = 128 << 20;
  // What is left of a limit for the kernel, the program's code, and growth between two readings.
  static constexpr std::size_t reserve_of(std::size_t total) {
    return std::min(total / 16, std::size_t{1} << 30);
  }

  explicit Budget(Meter& meter) : meter_(meter) {}

  void set_total(std::size_t bytes);
  // The machine can give only this much more now, whatever the total, or if negative wants that much back. It
  // holds until the next call.
  void bound_room(std::int64_t bytes);
  void add(Part part) { parts_.push_back(std::move(part)); }  // What it refers to must outlast the last tick.

  // Call it every turn. It reads the meter before the room can have gone, and returns whether it did.
  bool tick(Instant now);
  // An idle process needs no reading, unless it is waiting for room.
  Instant due() const { return exhausted_ ? read_at_ : kNever; }

  std::size_t total() const { return total_ == kUnlimited ? 0 : total_; }  // Zero for none.
  std::size_t used() const { return used_; }
  std::size_t room() const { return std::max<std::int64_t>(room_, 0); }
  std::size_t least() const { return std::max(total_ / 32, kLeastTotal / 8); }
  // No room is left, even once the first two ranks have given way.
  bool exhausted() const { return exhausted_; }
  const Reading& reading() const { return reading_; }
  Meter& meter() const { return meter_; }
  // What each part holds now, and last what no part explains, as "other".
  std::vector<std::pair<std::string_view, std::size_t>> parts() const;

 private:
  std::int64_t kept_from(Rank rank) const;
  std::size_t allowance(const Part& part, std::size_t held) const;
  std::size_t excess() const;
  bool must_watch_sockets() const;
  void measure(std::size_t descriptors);

  Meter& meter_;
  std::vector<Part> parts_;
  std::size_t total_ = kUnlimited;
  std::optional<std::int64_t> new_bound_;
  std::int64_t bound_ = kUnlimited;  // Of what the meter reads.
  Reading reading_;
  std::size_t least_unseen_ = 0;  // Since it last looked at all descriptors at once.
  std::size_t used_ = 0;
  std::int64_t room_ = kUnlimited;
  bool exhausted_ = false;
  Instant last_read_at_{};
  Instant read_at_{};
};

}  // namespace quorate::memory
