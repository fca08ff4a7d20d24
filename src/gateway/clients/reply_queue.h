// Puts a client's replies on its socket in the order of its requests, in whatever order they come.
#pragma once

#include <deque>
#include <memory>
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
    if (ticket != first_)
      return keep(ticket, {.filled = true, .text = std::string(socket_ != nullptr ? reply : "")});
    write(reply);
    move_on();
  }
  void fill(Ticket ticket, JoinedReply reply) {
    if (socket_ == nullptr) return fill(ticket, "");
    if (ticket != first_)
      return keep(ticket, {.filled = true, .joined = std::make_unique<JoinedReply>(std::move(reply))});
    write(std::move(reply));
    move_on();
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
    for (Place& place : places_) place = {.filled = place.filled};
  }

  bool is_attached() const { return socket_ != nullptr; }
  bool has_left(Ticket ticket) const { return ticket < first_; }
  bool is_next(Ticket ticket) const { return ticket == first_; }
  std::size_t size() const { return end_ - first_; }
  // Of replies that wait for earlier ones.
  std::size_t bytes() const { return bytes_ + overtaking_.size(); }

 private:
  struct Place {
    std::size_t bytes() const { return joined ? joined->memory() : text.size(); }

    bool filled = false;
    std::string text;
    std::unique_ptr<JoinedReply> joined;  // In place of the text.
  };

  void keep(Ticket ticket, Place place) {
    if (ticket - first_ >= places_.size()) places_.resize(ticket - first_ + 1);
    bytes_ += place.bytes();
    places_[ticket - first_] = std::move(place);
  }
  void write(JoinedReply reply) {
    if (reply.size() > 0) socket_->send_joined(std::move(reply));
  }
  void write(std::string_view bytes) {
    if (socket_ == nullptr || bytes.empty()) return;
    socket_->output().append(bytes);
    socket_->flush();
  }
  // The first reply has been written. Those that waited for it follow.
  void move_on() {
    for (;;) {
      if (!places_.empty()) places_.pop_front();
      if (++first_ == overtaken_) write(std::exchange(overtaking_, {}));
      if (places_.empty() || !places_.front().filled) return;
      Place& next = places_.front();
      bytes_ -= next.bytes();
      next.joined ? write(std::move(*next.joined)) : write(next.text);
    }
  }

  Socket* socket_;
  std::deque<Place> places_;  // From the first, up to the last that was filled early.
  Ticket first_ = 0;
  Ticket end_ = 0;
  std::size_t bytes_ = 0;
  std::string overtaking_;
  Ticket overtaken_ = 0;
};

}  // namespace quorate::gateway
