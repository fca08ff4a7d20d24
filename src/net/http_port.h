// Answers /live, /ready and /metrics in plain HTTP and with no login, for probes and scrapers that have no
// certificate. It serves nothing else, and its connections take no client's place.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "net/http.h"
#include "net/loop.h"

namespace quorate::net {

// For the loop's thread.
class HttpPort {
 public:
  // A further connection closes the oldest, so silent ones cannot keep a probe out.
  static constexpr std::size_t kMaxConnections = 32;
  static constexpr Duration kLongestConnection = 10s;

  struct Pages {
    std::function<void(const http::Respond&)> readiness;  // It may respond in a later turn.
    std::function<http::Response()> metrics;
  };

  HttpPort(Loop& loop, Pages pages) : loop_(loop), pages_(std::move(pages)) {}

  void accept(os::Fd socket);
  // Call it every turn. It returns when it is next due.
  Instant tick(Instant now);

 private:
  class Visit;

  Loop& loop_;
  const Pages pages_;
  std::list<std::shared_ptr<Visit>> visits_;  // Oldest first.
};

}  // namespace quorate::net
