// Keeps back a connection's output from the first reply that waits for a hub: that of a PUBLISH, until the
// hub's shard has the message, or that of a SUBSCRIBE, until the hub knows of it. Later requests run
// meanwhile.
//
// It comes behind serving::Replies, and counts the connection's output from where that stood when it was
// made.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <utility>

namespace quorate::node {

class HubWaits {
 public:
  struct Reply {
    std::size_t offset;
    std::size_t size;
    std::size_t unsettled;  // How many things it waits for.
    std::size_t message_bytes;
    bool failed = false;
  };

  // Replies are numbered in order, from `first`.
  explicit HubWaits(std::uint64_t first) : first_(first) {}

  bool empty() const { return replies_.empty(); }
  // The connection should run nothing more.
  bool is_full() const { return replies_.size() >= kMostReplies || message_bytes_ > kMostMessageBytes; }
  bool has_messages() const { return message_bytes_ != 0; }
  // Output that Replies has let go, and this has not.
  std::size_t held() const { return freed_ - passed_; }

  // `behind` bytes of output lie between what Replies has let go and this reply.
  void add(std::size_t behind, std::size_t size, std::size_t waits, std::size_t message_bytes) {
    replies_.push_back({freed_ + behind, size, waits, message_bytes});
    message_bytes_ += message_bytes;
  }
  void settle(std::uint64_t number, bool succeeded) {
    Reply& reply = replies_.at(number - first_);
    --reply.unsettled;
    reply.failed |= !succeeded;
  }
  void let_go(std::size_t size) { freed_ += size; }
  // Replies has replaced one that lies `behind` bytes after what it has let go.
  void resize(std::size_t behind, std::size_t size, std::size_t new_size) {
    for (Reply& reply : replies_) {
      if (reply.offset == freed_ + behind && reply.size == size) {
        reply.size = new_size;
      } else if (reply.offset > freed_ + behind) {
        reply.offset += new_size - size;
      }
    }
  }

  // Calls pass(size) for the next output that may leave, and fail(size) for a reply that must be replaced
  // first.
  void release(const auto& pass, const auto& fail) {
    const auto pass_to = [&](std::size_t end) { pass(end - std::exchange(passed_, end)); };
    for (; !replies_.empty() && replies_.front().unsettled == 0; replies_.pop_front(), ++first_) {
      const Reply& reply = replies_.front();
      if (reply.failed && freed_ < reply.offset + reply.size) break;
      message_bytes_ -= reply.message_bytes;
      if (!reply.failed) continue;
      pass_to(reply.offset);
      fail(reply.size);
      passed_ += reply.size;
    }
    pass_to(replies_.empty() ? freed_ : std::min(freed_, replies_.front().offset));
  }

 private:
  static constexpr std::size_t kMostReplies = 4096;
  static constexpr std::size_t kMostMessageBytes = 8 << 20;

  std::deque<Reply> replies_;
  std::uint64_t first_;
  std::size_t freed_ = 0;
  std::size_t passed_ = 0;
  std::size_t message_bytes_ = 0;
};

}  // namespace quorate::node
