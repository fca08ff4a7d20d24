// Gives each write the tag under which its shard stores its reply, so that it is safe to send again (N5).
#pragma once

#include <deque>
#include <map>

#include "gateway/core/link.h"
#include "gateway/forwarding/request.h"

namespace quorate::gateway {

struct Profile;

// Numbers writes, and knows below which number all are settled, so that the shard may drop their replies.
class Session {
 public:
  explicit Session(sessions::SessionId id) : id_(id) {}

  sessions::SessionId id() const { return id_; }
  sessions::Sequence floor() const { return floor_; }
  std::size_t window() const { return settled_.size(); }

  sessions::Sequence take_number() {
    settled_.push_back(false);
    return floor_ + settled_.size() - 1;
  }
  void settle(sessions::Sequence sequence) {
    settled_[sequence - floor_] = true;
    for (; !settled_.empty() && settled_.front(); settled_.pop_front()) ++floor_;
  }

  // Replies that have been delivered, and that a shard has not been told to drop.
  struct Kept {
    sessions::Sequence through = 0;
    std::size_t bytes = 0;
  };
  std::map<ShardIndex, Kept> kept;

 private:
  const sessions::SessionId id_;
  sessions::Sequence floor_ = 1;
  std::deque<bool> settled_;  // From the floor up.
};

class Tags {
 public:
  Tags(Dialler& dialler, const ShardMap& map);

  // The session that the profile's next write on a shared link would get.
  const std::shared_ptr<Session>& shared_session(Profile& profile, ShardIndex shard);
  void number(Request& request, ShardIndex shard, Instant now);
  void number_in(std::shared_ptr<Session> session, Request& request, Instant now) const;
  // Gives up its tag, if it has one. No send of it may run after this without its client having been told so.
  static void settle(Request& request);

  sessions::Stamp stamp(Instant now) const { return stamp_offset_ + to_millis(now.time_since_epoch()); }
  // A shard has forgotten the sessions up to this stamp (N6).
  void pass_horizon(sessions::Stamp horizon, Instant now);

 private:
  Dialler& dialler_;
  const ShardMap& map_;
  sessions::Stamp stamp_offset_;
};

// The tag's slot, for the shard of the request's last send.
inline Slot target_of(const Request& request, const ShardMap& map) {
  const Slot slot = request.command().slot;
  return slot == kNoSlot ? sessions::Tag::for_shard(map[request.last_send.shard].id) : slot;
}

}  // namespace quorate::gateway
