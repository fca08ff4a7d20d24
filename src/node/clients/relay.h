// Carries a gateway's link to another node, which the gateway cannot reach itself. It only copies bytes, so
// the link logs in at that node as any other does.
#pragma once

#include <functional>

#include "net/stream.h"

namespace quorate::node {

class Relay final : public net::Stream {
 public:
  // With this much unsent on one side, the other side is not read.
  static constexpr std::size_t kMostUnsent = 1 << 20;

  Relay(net::Loop& loop, std::shared_ptr<const void> count) : Stream(loop, false), count_(std::move(count)) {}

  // Returns how much it has taken.
  std::size_t pass_on(std::string_view requests) {
    if (!is_open() || unsent() > kMostUnsent) return 0;
    send(requests);
    return requests.size();
  }

  std::function<void(std::string_view)> on_replies;

 private:
  std::size_t on_input(std::string_view bytes) override { return on_replies(bytes), bytes.size(); }
  void on_broken() override {}

  const std::shared_ptr<const void> count_;  // All of a node's relays share it.
};

}  // namespace quorate::node
