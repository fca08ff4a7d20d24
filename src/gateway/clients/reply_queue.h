// Puts a client's replies on its socket in the order of its requests, in whatever order they come.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "gateway/core/host.h"

namespace quorate::gateway {

using Ticket = std::uint64_t;

class ReplyQueue {
 public:
  explicit ReplyQueue(Socket& socket) : socket_(&socket) {}

  // A client that comes from another gateway goes on with its tickets, since they order its messages.
  Ticket next_ticket() const { return end_; }
  void start_at(Ticket ticket) { first_ = end_ = ticket; }

  // Keeps a place, which must be filled once.
  Ticket reserve() { return end_++; }
  void fill(Ticket ticket, std::string_view reply) {
    if (ticket != first_) {
      if (ticket - first_ >= places_.size()) places_.resize(ticket - first_ + 1);
      bytes_ += places_[ticket - first_].emplace(socket_ != nullptr ? reply : "").size();
      return;
    }
    pass(reply);
    while (!places_.empty() && places_.front()) {
      bytes_ -= places_.front()->size();
      pass(*places_.front());
    }
  }
  void append(std::string_view reply) { fill(reserve(), reply); }
  // It leaves behind all replies but the last, which may be long in coming.
  void append_before_last(std::string_view push) {
    if (size() < 2) return write(push);
    if (socket_ != nullptr) overtaking_ += push;
    overtaken_ = end_ - 1;
  }
  void overtake(std::string_view push) { write(push); }

  // The socket is gone, so replies are dropped from now on.
  void detach() {
    socket_ = nullptr;
    bytes_ = 0;
    overtaking_.clear();
    for (std::optional<std::string>& place : places_) {
      if (place) place.emplace();
    }
  }

  bool has_left(Ticket ticket) const { return ticket < first_; }
  bool is_next(Ticket ticket) const { return ticket == first_; }
  std::size_t size() const { return end_ - first_; }
  // Of replies that wait for earlier ones.
  std::size_t bytes() const { return bytes_ + overtaking_.size(); }

 private:
  void write(std::string_view bytes) {
    if (socket_ == nullptr || bytes.empty()) return;
    socket_->output().append(bytes);
    socket_->flush();
  }
  void pass(std::string_view reply) {
    write(reply);
    if (!places_.empty()) places_.pop_front();
    if (++first_ == overtaken_) write(std::exchange(overtaking_, {}));
  }

  Socket* socket_;
  std::deque<std::optional<std::string>> places_;  // From the first, up to the last that was filled early.
  Ticket first_ = 0;
  Ticket end_ = 0;
  std::size_t bytes_ = 0;
  std::string overtaking_;
  Ticket overtaken_ = 0;
};

}  // namespace quorate::gateway
