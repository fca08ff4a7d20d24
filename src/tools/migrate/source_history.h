// Tells a source that has failed over from one that has lost its data, of which the target may then have the
// only copy (M3).
#pragma once

#include "os/clock.h"
#include "tools/migrate/side.h"

namespace quorate::migrate {

// Quorate loses writes only in a recovery, which also gives a cluster that has lost its roll a new id. So
// this text changes whenever it may have. It is empty for any other side.
std::string lineage_of(const Side& side, const Address& node);

// Where the data of one of the source's primaries has come from, by its own word.
class SourceHistory {
 public:
  SourceHistory(const Side& side, client::Client& primary);

  bool same_process(const SourceHistory& earlier) const { return run_ == earlier.run_; }
  // Whether it has the earlier primary's data, but for the last writes that a failover may lose.
  bool continues(const SourceHistory& earlier) const;
  // Notes how far a feed has read that primary's stream.
  void reached(const std::string& stream, std::uint64_t offset);

 private:
  std::string run_;
  std::string lineage_;
  std::string stream_;  // The replication id.
  std::uint64_t offset_ = 0;
  std::string parent_stream_;     // The one that it had before its promotion or restart.
  std::uint64_t parent_end_ = 0;  // The first offset of that stream which it lacks.
  bool followed_parent_ = false;  // Since this process started.
  Instant seen_at_ = os::now();
  Instant started_after_{};
};

}  // namespace quorate::migrate
