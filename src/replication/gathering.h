// How a primary with many clients times its rounds. Each acknowledgement wakes two processes, so it asks for
// one a round, at the moment that suits most of its clients. None of this bears on safety.
#pragma once

#include "replication/options.h"

namespace quorate::replication {

class Gathering {
 public:
  explicit Gathering(const Options& options) : options_(options), commit_time_(2 * options.quick_commit) {}

  // A client has begun to wait for the open round, and with `write` for its sync too.
  void awaited(bool write) { write_share_ += ((write ? 1 : 0) - write_share_) / kClientsRemembered; }
  // A round with writes has been synced everywhere, this long after it was sealed.
  void committed(Duration took) { commit_time_ += (took - commit_time_) / kRoundsRemembered; }

  // Then rounds are acknowledged at once, and their syncs along with the next round.
  bool mostly_reads() const { return write_share_ < options_.few_writes; }
  // Then a round is acknowledged only with its sync.
  bool reads_share_syncs() const { return !mostly_reads() && commit_time_ <= options_.quick_commit; }
  // Reads wait for no disk, so they can gather for longer and still be answered as soon as writes would be.
  Duration gap(Duration pace) const { return mostly_reads() ? 2 * pace : pace; }

 private:
  static constexpr double kClientsRemembered = 256;
  static constexpr int kRoundsRemembered = 8;

  const Options& options_;
  double write_share_ = 0.5;
  Duration commit_time_;
};

}  // namespace quorate::replication
