// Sends one lane's messages from this node to the lane's hub, in order, and again to each new hub or link
// until one has taken them.
#pragma once

#include <deque>
#include <functional>

#include "messaging/wires.h"

namespace quorate::messaging {

class Publisher {
 public:
  // A client that has waited this long for the hub is told that its message is in doubt.
  static constexpr Duration kPatience = 5s;

  // `on_taken` hears of each kept message that the hub has.
  Publisher(Host& host, Wires& wires, Lane lane, std::uint64_t origin, std::function<void(PostId)> on_taken)
      : host_(host), wires_(wires), lane_(lane), last_id_{origin, 0}, on_taken_(std::move(on_taken)) {}

  // Each serial is above all earlier ones. The first of these gives the post its id.
  void add(Serial serial, Post post, Ticket ticket, Instant made_at, Instant now);
  void add_kept(Serial serial, std::string post, Instant made_at, Instant now);

  void take(const frame::Taken& taken, Instant now);
  // The lane has another hub, or its link has failed.
  void restart(bool failed, Instant now);
  // Returns when it is next due.
  Instant tick(Instant now);

  std::size_t bytes() const { return bytes_; }
  // For how long messages have waited, and the hub has taken none.
  Duration stalled_for(Instant now) const {
    return queue_.empty() ? Duration() : now - std::max(taken_at_, queue_.front().added_at);
  }
  // How often it has offered a kept notice of loss. It does so only once the hub has all before that.
  std::uint64_t notices_offered() const { return notices_offered_; }
  bool has_own_messages() const {
    return std::ranges::any_of(queue_, [](const Item& item) { return !item.is_kept(); });
  }
  // Since when the oldest message has waited, if its serial is no higher than this.
  Instant waiting_since(Serial through) const {
    return queue_.empty() || queue_.front().serial > through ? kNever : queue_.front().added_at;
  }

 private:
  struct Item {
    std::size_t bytes() const { return sizeof *this + post.size(); }
    bool is_kept() const { return kind == Post::Kind::kKept || kind == Post::Kind::kKeptLoss; }

    Serial serial;
    std::string post;
    Post::Kind kind;
    Ticket ticket;
    Instant made_at;
    Instant added_at;
  };

  void push(Item item);
  void give_up(Instant now);

  Host& host_;
  Wires& wires_;
  const Lane lane_;
  PostId last_id_;
  const std::function<void(PostId)> on_taken_;

  std::deque<Item> queue_;
  std::size_t bytes_ = 0;
  std::size_t sent_ = 0;  // This many of the oldest have been offered since the last restart.
  std::size_t sent_bytes_ = 0;
  bool opened_ = false;
  Instant taken_at_ = Instant::min();
  std::uint64_t notices_offered_ = 0;
  Backoff backoff_;
  Instant give_up_at_ = kNever;  // No later than the patience of any client ends.
};

}  // namespace quorate::messaging
