// A client's output from a large JoinedReply on. It goes to the socket's own buffer a portion at a time.
#pragma once

#include <list>

#include "gateway/core/joined_reply.h"

namespace quorate::gateway {

class Outbox {
 public:
  static constexpr std::size_t kPortion = 256 << 10;

  bool empty() const { return replies_.empty(); }
  std::size_t size() const { return sum(&JoinedReply::size); }
  std::size_t memory() const { return sum(&JoinedReply::memory); }

  void add(JoinedReply reply) { replies_.push_back(std::move(reply)); }
  // For other output, while it is not empty. That must not keep a reply's parts from being freed.
  resp::Buffer& tail() {
    return (replies_.back().is_untouched() ? replies_.back() : replies_.emplace_back()).tail();
  }
  void take_portion(resp::Buffer& out) {
    for (const std::size_t end = out.size() + kPortion; !empty() && out.size() < end;) {
      replies_.front().take(out, end - out.size());
      if (replies_.front().size() == 0) replies_.pop_front();
    }
  }

 private:
  // The list is short: each reply in it is large, and a client that does not read soon gets no more.
  std::size_t sum(std::size_t (JoinedReply::*bytes)() const) const {
    std::size_t total = 0;
    for (const JoinedReply& reply : replies_) total += (reply.*bytes)();
    return total;
  }

  std::list<JoinedReply> replies_;
};

}  // namespace quorate::gateway
