// Passes each classic message on to the nodes that have asked for its channel. Any node does so for whoever
// takes it for a hub.
#pragma once

#include <array>

#include "node/links/message_frames.h"
#include "node/links/receipts.h"

namespace quorate::node {

class Hub {
 public:
  static constexpr Duration kPatience = 250ms;  // With a node that owes an echo.

  explicit Hub(messages::Sender& sender);

  // `bytes` is the frame as it came.
  void take(LinkId from, const messages::Frame& frame, std::string_view bytes);
  void forget(LinkId link);
  // Returns when it is next due.
  Instant echo_probes(Instant now);

 private:
  using Audiences = std::map<std::string, std::set<LinkId>, std::less<>>;

  void forward(LinkId from, std::string_view channel, std::string_view bytes);

  messages::Sender& sender_;
  const std::uint64_t run_;
  Receipts receipts_;
  std::array<Audiences, 2> audiences_;  // Of channels, then of patterns.
  std::deque<std::pair<LinkId, Receipts::Wait>> probes_;
};

}  // namespace quorate::node
