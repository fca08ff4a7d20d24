// The answers to one step of a ballot, counted once for each seat.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "cluster/state/roll.h"
#include "cluster/state/seat_set.h"
#include "cluster/state/standing.h"

namespace quorate::cluster {

// The answers that a renewal needs when the seated runs are no majority (S13).
constexpr std::size_t cold_quorum(std::size_t seats, unsigned margin) {
  return std::min(seats, seats / 2 + 1 + margin);
}

class Tally {
 public:
  // In rising order of trust.
  enum class Voice : std::uint8_t {
    kNone,
    kDoubtful,   // A later run, whose folder is known to be older than the seated run's, or damaged.
    kRestarted,  // A later run.
    kSeated,
  };

  Tally() = default;
  explicit Tally(const Roll& roll)
      : voices_(roll.seats.size()),
        sure_(roll.seats.size()),
        standings_(roll.seats.size()),
        margin_(roll.margin) {}

  void count(std::size_t seat, Voice voice = Voice::kSeated, bool receipt = false,
             Standing standing = Standing::kUnsealed);
  void count(const SeatSet& seats);                              // As seated runs.
  void heed_receipts(bool heeded) { receipts_count_ = heeded; }  // See RivalDrivers.
  bool has(std::size_t seat) const { return voices_[seat] != Voice::kNone; }
  std::size_t total() const { return at_least(Voice::kDoubtful); }
  std::size_t seated() const { return at_least(Voice::kSeated); }
  bool majority() const;          // Of seated runs.
  bool has_receipts() const;      // A majority are seated runs, or have receipts for their tables (R1).
  bool may_get_receipts() const;  // The seats that have yet to answer could make it so.
  bool enough_folders() const;    // A majority and the margin answer, whatever their folders are worth.
  bool has_cold_quorum() const;   // S13.
  bool is_sound() const;          // A majority are seated runs, or have sound folders (F3).
  bool is_trusted() const;        // A majority are seated runs, or have trusted folders (F4).
  bool will_be_trusted(std::size_t seat) const { return standings_[seat] == Standing::kSound; }
  std::vector<NodeId> voters(const Roll& roll) const;

 private:
  std::size_t at_least(Voice voice) const;

  std::vector<Voice> voices_;
  std::vector<bool> sure_;
  std::vector<Standing> standings_;  // Of the later runs that speak for their seats.
  unsigned margin_ = 0;
  bool receipts_count_ = true;
};

}  // namespace quorate::cluster
