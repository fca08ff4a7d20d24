// The kept messages that a gateway's client has had confirmed, and that its next ones must follow (P6).
// The gateway carries it from shard to shard, since each shard orders only the messages that it keeps.
#pragma once

#include <algorithm>
#include <vector>

#include "messaging/post.h"

namespace quorate::messaging {

struct Trail {
  struct Mark {
    std::uint8_t lane = 0;
    PostId id;
    QUORATE_FIXED_FIELDS(lane, id)
  };

  // A message stands for the earlier ones of its origin.
  void add(Lane lane, PostId id) {
    const auto same = std::ranges::find(marks, id.origin, [](const Mark& mark) { return mark.id.origin; });
    if (same == marks.end()) return marks.push_back({static_cast<std::uint8_t>(lane), id});
    same->id = std::max(same->id, id);
  }
  // Takes in what a reply has named.
  void extend(const Trail& reply) {
    std::erase_if(marks, [&](const Mark& mark) { return has_lane(reply.superseded, mark.lane); });
    for (const Mark& mark : reply.marks) add(mark.lane, mark.id);
  }
  std::vector<PostId> in(Lane lane) const {
    std::vector<PostId> ids;
    for (const Mark& mark : marks) {
      if (mark.lane == lane) ids.push_back(mark.id);
    }
    return ids;
  }
  bool valid() const {
    return std::ranges::all_of(marks, [](const Mark& mark) { return mark.lane < kLanes; });
  }

  std::vector<Mark> marks;
  LaneSet superseded = 0;  // In a reply: the lanes in which these messages follow the request's trail.

  QUORATE_FIELDS(marks, superseded)
};

}  // namespace quorate::messaging
