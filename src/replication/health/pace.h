// How long one copy takes to complete rounds: the longest wait in each of the last few slices of time.
//
// Judging by slices, and not by rounds, gives a stall its due weight, although few rounds begin during it.
#pragma once

#include <array>
#include <optional>

#include "base/time.h"
#include "replication/health/stalls.h"
#include "replication/progress.h"

namespace quorate::replication {

class Pace {
 public:
  static constexpr std::size_t kSlices = 128;

  struct Goal {
    Barrier barrier;
    Instant set_at;
  };
  struct Slice {
    Duration wait{};          // For a whole barrier.
    Duration round_wait{};    // For the round alone, without the disk.
    bool progressed = false;  // Towards the goal that was being timed.
    bool excused = false;
    Duration shortest = Duration::max();  // Of the waits that ended in it.
  };

  // Takes the newest goal, and how far the copy has got. One goal is timed at a time.
  void update(const Goal& newest, const Progress& progress, Instant now);
  void took_bytes() { open_.progressed |= timed_ && !round_reached_; }
  bool owes() const { return timed_.has_value(); }
  const Stalls& stalls() const { return stalls_; }  // Of its rounds, without the disk.

  // When the goal was set for which only its disk is missing, if there is one.
  Instant syncing_since() const { return timed_ && round_reached_ ? timed_->set_at : kNever; }
  // When the goal was set for which it last completed a sync.
  Instant last_sync_began() const { return last_sync_.set_at; }
  Duration last_sync_took() const { return last_sync_took_; }  // From the end of its round.

  // Null if the copy had nothing to do in it. Such a slice is not kept.
  const Slice* end_slice(bool busy, Instant now);
  // The slices so far no longer count as over any bar.
  void forgive() {
    forgiven_ = count_;
    stalls_ = {};
  }
  void excuse(std::size_t last);  // The same for the last few.

  // The longest wait of a typical second under load, over the last few. One bad second does not move it. None
  // until the first has passed.
  std::optional<Duration> tail() const {
    return busy_slices_ >= kSlicesInBlock ? std::optional(tail_) : std::nullopt;
  }

  // Each of these looks at the `last` slices, or as many as there are.
  std::size_t count() const { return count_; }
  std::size_t count_unforgiven() const { return count_ - forgiven_; }
  // The lower quartile of the waits. With `excuses`, an excused slice counts as no wait.
  Duration base(std::size_t last, bool excuses = false) const;
  Duration median(std::size_t last) const { return longest(last, std::min(last, count_) / 2); }
  // The longest wait once `skipped` longer ones are set aside.
  Duration longest(std::size_t last, std::size_t skipped) const;
  // Of the waits that ended. Zero unless there are that many slices, and waits ended in two of them.
  Duration shortest(std::size_t last) const;
  Duration longest_round(std::size_t last) const;
  std::size_t count_ended(std::size_t last) const;  // The slices in which a wait ended.
  std::size_t count_over(std::size_t last, Duration bar) const;
  // More than one stall is needed to explain those.
  bool recurs(std::size_t last, Duration bar) const;
  bool waits_for_disk(std::size_t last) const;

 private:
  static constexpr std::size_t kSlicesInBlock = 32;
  static constexpr std::size_t kBlocks = 8;

  void add_to_tail(Duration wait);
  const Slice& slice(std::size_t age) const { return slices_[(count_ - 1 - age) % kSlices]; }

  std::optional<Goal> timed_;
  bool round_reached_ = false;
  Goal last_sync_;
  Duration last_sync_took_{};
  Slice last_completed_;
  Slice open_;
  bool completed_ = false;  // Some goal was, in the open slice.
  std::array<Slice, kSlices> slices_;
  std::size_t count_ = 0;
  std::size_t forgiven_ = 0;
  std::array<Duration, kBlocks> blocks_{};  // The longest wait in each.
  std::size_t busy_slices_ = 0;
  Duration tail_{};
  Stalls stalls_;
  Round newest_;
};

}  // namespace quorate::replication
