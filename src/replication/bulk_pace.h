// Paces one flow of bulk data: a full copy, a catch-up, a move, a backup or a restore. None of this bears on
// safety.
//
// No setting gives a link's speed. The flow sends small steps at an even rate, which grows until a queue
// stands somewhere on its path, and then falls to less than the path has delivered. All flows that leave or
// enter one host meet the same queue, so they share its link with no word between them. An urgent flow bears
// a longer queue, and so the others give way to it. journal/decisions/bulk-pacing.md has the measurements.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"

namespace quorate::replication {

enum class Urgency {
  kRoutine,
  kUrgent,
  kVital,  // Writes are refused until it ends, so it also goes before the clients that retry them.
};

// The bytes that a connection has been given since it opened, and those that have reached the far machine.
struct Delivery {
  Instant at;
  std::uint64_t sent = 0;
  std::uint64_t delivered = 0;
};

class BulkPace {
 public:
  // Sends about this many bytes, and returns how many it sent. None if it has to wait for something else.
  using Step = absl::FunctionRef<std::optional<std::size_t>(std::size_t bytes)>;

  // Where a step counts as delivered.
  struct End {
    double spread;          // How far delays pass the calm one with no queue, as a multiple of that.
    Duration batching;      // The same, however short the calm delay is.
    unsigned wary_growths;  // After a cut.
  };
  static constexpr End kFarMachine{0.5, 0us, 45};
  // Copies sync and apply steps in batches, so these delays vary far more, and more cuts are false alarms.
  static constexpr End kFarDisks{3, 1500us, 15};

  explicit BulkPace(const End& end = kFarMachine) : end_(end) {}

  // Takes the steps that are due, for as long as the thread can spare. Returns when to call again, which is
  // never if a step had to wait.
  Instant turn(Urgency urgency, absl::FunctionRef<Delivery()> look, Step step);

  // These two serve a flow that takes its own steps. It asks again at the time given, until there is none.
  std::optional<Instant> waits_until(Urgency urgency, const Delivery& delivery);
  void took_step(std::size_t bytes) { credit_ -= static_cast<double>(bytes); }

 private:
  using Micros = std::chrono::duration<double, std::micro>;
  struct Manners;
  // With no queue, the bytes up to `sent` would have left by `at`.
  struct Mark {
    std::uint64_t sent;
    Instant at;
  };

  void note_sent(const Delivery& delivery);
  bool note_delivered(const Delivery& delivery);
  void adapt(const Delivery& delivery, const Manners& manners);
  void grow(Instant now);
  Duration bearable_delay(const Manners& manners) const;
  Duration time_for(double bytes) const { return Duration(static_cast<Duration::rep>(bytes / rate_)); }
  double bytes_in(Duration time) const { return rate_ * static_cast<double>(time.count()); }

  End end_;
  double rate_ = 16;   // Bytes in a microsecond.
  double credit_ = 0;  // Bytes. A step may go unless this is negative.
  std::optional<Instant> credited_at_;
  Instant turn_ended_{};
  Duration usual_gap_{};  // Between one turn's end and the next one's start.

  std::deque<Mark> marks_;
  std::uint64_t marked_ = 0;
  std::optional<Instant> delivered_at_;
  Micros calm_delay_{};  // The lower quartile of recent delays.

  std::optional<Delivery> queue_seen_;  // When the present queue was first too long.
  Instant grown_at_{};
  bool rate_was_limit_ = false;  // Since then.
  unsigned wary_growths_ = 0;    // Left since the last cut.
};

}  // namespace quorate::replication
