// A shared link cannot be paused, and nothing shows beforehand how large a reply will be. So a node undoes a
// request that has a large one, and answers LARGE. The request is sent again once its client has room, and
// only a few such at a time, since other clients' replies wait behind them.
#pragma once

#include <algorithm>

#include "gateway/forwarding/decide.h"
#include "gateway/forwarding/request.h"

namespace quorate::gateway {

// One client's recent replies, and how far ahead they let it send.
class ReplyPace {
 public:
  // A guess at the size of its next replies, which falls slowly and rises at once.
  std::size_t reply_size() const { return reply_size_; }

  void note_small_reply() { ++small_replies_; }
  void note_answer(std::size_t bytes, Instant now) {
    reply_size_ = std::max(bytes, reply_size_ - reply_size_ / 8);
    answered_at_ = now;
  }
  // A node has shed one of its requests, so those behind it have gone in vain too.
  void start_again() { small_replies_ = 0; }
  // A node has answered LARGE.
  void put_off(Request& request, std::size_t bytes);

  // All that is sent behind a large reply goes in vain. So after one, a chain starts again with one request
  // at a time, and doubles that with each round of small replies, up to `most`.
  bool is_too_far_ahead(const Request& request, std::size_t most) const;
  // For the first of a chain, if it has been put off: how long it waits, or nothing if it may go on this
  // link. The wait counts towards no limit. The chain gives up its tags if it can.
  std::optional<WaitUntil> wait_for_room(Request& request, const DataLink& link, Instant now,
                                         Instant next_tending) const;

 private:
  std::size_t reply_size_ = 256 << 10;
  std::size_t small_replies_ = SIZE_MAX / 2;  // Since a node last put one off as large.
  Instant answered_at_ = Instant::min();
};

}  // namespace quorate::gateway
