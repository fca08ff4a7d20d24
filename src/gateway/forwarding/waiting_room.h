// The requests that are first in their chains and cannot be sent yet, and when to try them again.
#pragma once

#include <algorithm>

#include "gateway/forwarding/decide.h"
#include "gateway/forwarding/request.h"

namespace quorate::gateway {

class WaitingRoom {
 public:
  std::size_t size() const { return requests_.size(); }
  Instant due() const { return due_; }

  void add(Request& request, WaitUntil wait) {
    request.attempt = Waiting{wait.or_sooner ? Instant::min() : wait.due};
    requests_.push_back(&request);
    due_ = std::min(due_, wait.due);
  }
  // Something has changed, so the next turn tries those that may go at any time.
  void nudge() { due_ = Instant::min(); }
  // The next turn tries them all.
  void end_all_waits(Instant now) {
    for (Request* const request : requests_) request->attempt = Waiting{now};
    due_ = now;
  }
  // Calls retry(request) for each one whose time has come. It may add them again.
  template <typename Retry>
  void release(Instant now, Retry retry) {
    due_ = kNever;
    for (Request* const request : std::exchange(requests_, {})) {
      if (const Instant not_before = std::get<Waiting>(request->attempt).not_before; now < not_before) {
        add(*request, {not_before});
      } else {
        request->attempt = Behind();
        retry(*request);
      }
    }
  }

 private:
  std::vector<Request*> requests_;
  Instant due_ = kNever;
};

}  // namespace quorate::gateway
