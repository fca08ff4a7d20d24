// Turns names into endpoints without ever making its caller wait for the name service.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "os/socket.h"

namespace quorate::net {

// Safe from any thread. A few look-ups run side by side, on threads that last only while there are some.
class Resolver {
 public:
  // In a failover a node speaks to every host, and would otherwise renew all their names at that moment.
  static constexpr Duration kRenewalsApart = 100ms;
  static constexpr Duration kWaitForRenewal = 50ms;

  // `on_answer` runs on a look-up's thread when an answer has come for which a caller may be waiting.
  explicit Resolver(std::function<void()> on_answer);
  ~Resolver();

  // A numeric address as it is, or the last answer for a name, which it renews in the background.
  std::optional<os::Endpoint> find(const Address& address, Instant now);
  // For a connection, which would hang at a wrong address. It gives nothing while it renews an old answer,
  // for kWaitForRenewal at most.
  std::optional<os::Endpoint> find_fresh(const Address& address, Instant now);
  // The last answer may be wrong by now, so it looks the name up at once.
  void renew(const Address& address);
  // A few of the name's further addresses, drawn afresh with each answer.
  std::vector<os::Endpoint> others(const Address& address);
  // Looks a new name up ahead of need, so that an election does not start with a wait for its voters' names.
  void learn(const Address& address);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace quorate::net
