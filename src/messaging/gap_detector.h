// How far a reader has had a lane, and whether a source of messages goes on from there (P2). A node's source
// is a hub, and a gateway's is a node. Whoever finds no source that does must close its subscribers.
#pragma once

#include "messaging/post.h"

namespace quorate::messaging {

class GapDetector {
 public:
  enum class Joint : std::uint8_t { kOverlap, kSeamless, kGap };

  explicit GapDetector(Place start = {}) : place_(start) {}

  // The reader has had every message that it wants, up to here.
  Place place() const { return place_; }
  // For a source that brings every wanted message after `start`.
  Joint joint_with(Place start) const {
    return start < place_ ? Joint::kOverlap : start == place_ ? Joint::kSeamless : Joint::kGap;
  }
  // Takes a message or a heartbeat from a source that has joined with no gap. False if it is not new.
  bool advance(Place place) { return place > place_ && (place_ = place, true); }

 private:
  Place place_;
};

}  // namespace quorate::messaging
