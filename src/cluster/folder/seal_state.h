// What the agent keeps in its folder's seal. This is a stored format: see docs/dev/file-formats.md.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/state/standing.h"
#include "replication/control.h"

namespace quorate::cluster {

// The latest beat that this node has had from another.
struct KeptBeat {
  NodeId node;
  RunId run;
  std::uint64_t count = 0;
  Position committed;

  QUORATE_FIELDS(node, run, count, committed)
};

// The beats that one run has counted in this folder: those above `after`, up to where the next run began.
struct RunOfBeats {
  RunId run;
  std::uint64_t after = 0;

  QUORATE_FIELDS(run, after)
};

struct SealState {
  std::uint64_t beat = 0;
  // A new seal vouches for nothing that was in the folder before it. So these two carry the verdict on that,
  // until a roll has seated a run that began under the seal, and a record has named such a run's copy.
  Standing votes = Standing::kUnsealed;
  Standing log = Standing::kUnsealed;
  replication::Logged
      logged;  // Its `committed` may be that of a later beat, which another node has returned.
  std::vector<KeptBeat> kept;
  std::vector<CopyId>
      later_copies;              // While the log is not sound: the last few that began after that verdict.
  std::vector<RunOfBeats> runs;  // The last few since the folder was last doubted, oldest first.

  QUORATE_FIELDS(beat, votes, log, logged, kept, later_copies, runs)
  bool valid() const { return std::max(votes, log) <= Standing::kSound; }
};

}  // namespace quorate::cluster
