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
  // `on_answer` runs on a look-up's thread when a name has become known.
  explicit Resolver(std::function<void()> on_answer);
  ~Resolver();

  // A numeric address as it is, or the last answer for a name, which it renews in the background.
  std::optional<os::Endpoint> find(const Address& address, Instant now);
  // A few of the name's further addresses, drawn afresh with each answer.
  std::vector<os::Endpoint> others(const Address& address);
  // Looks a new name up ahead of need, so that an election does not start with a wait for its voters' names.
  void learn(const Address& address);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace quorate::net
