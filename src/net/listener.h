// Accepts TCP connections, a few in each turn, so that a storm of them cannot starve those already open.
#pragma once

#include <functional>

#include "net/loop.h"

namespace quorate::net {

class Listener {
 public:
  Listener(Loop& loop, os::Fd socket, std::function<void(os::Fd)> on_accept);

  // Call it every turn. Out of descriptors, it rests for a while; the result is when it wants to resume.
  Instant tick(Instant now);

 private:
  void accept_some();

  ReadWatch watch_;
  std::function<void(os::Fd)> on_accept_;
  Instant resume_at_ = kNever;
};

}  // namespace quorate::net
