// Accepts TCP connections, a few in each turn, so that a storm of them cannot starve those already open.
//
// Clients that will need a TLS handshake wait here while the handshake threads are busy, where they cost the
// loop nothing. The latest goes first, since it has most of its patience left, and one that has left is
// dropped.
#pragma once

#include <deque>
#include <functional>

#include "net/loop.h"

namespace quorate::net {

class Listener {
 public:
  Listener(Loop& loop, os::Fd socket, std::function<void(os::Fd)> on_accept, bool for_tls = false);

  // Call it every turn. Out of descriptors, it rests for a while; the result is when it wants to resume.
  Instant tick(Instant now);
  void admit_all();  // For an owner that is about to stop listening.

 private:
  void accept_some();
  void admit_some();

  const Loop& loop_;
  ReadWatch watch_;
  std::function<void(os::Fd)> on_accept_;
  // A connection with a later descriptor goes straight to the owner, whose limits keep some descriptors free.
  const std::size_t waiting_descriptors_;
  std::deque<os::Fd> waiting_;
  Instant resume_at_ = kNever;
};

}  // namespace quorate::net
