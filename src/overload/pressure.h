// Finds out whether making a client wait slows it down, and whether it is a *flood*, which may be refused.
//
// A closed loop sends nothing more until it has replies. A stream is cut anywhere, and stops when it is no
// longer read. An open loop goes on adding whole requests by its own clock. Each such addition that makes its
// backlog longer than ever is a *push*. A loader that paces itself is an open loop too, so a flood also needs
// word from Resends that the client has given up.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace quorate::overload {

// With this much of a client's input waiting, its socket is left unread.
inline constexpr std::size_t kReadAhead = 1 << 20;

class Pressure {
 public:
  struct Input {
    std::string_view unread;     // All that has come and has not been parsed.
    std::uint64_t received = 0;  // Since it connected.
    std::size_t under_way = 0;   // The bytes of requests that have been parsed, and not answered.
  };

  // For input that comes while the client waits in a Scheduler.
  void note_input(const Input& input, Instant now);
  // It has had a turn, or has only now begun to wait.
  void note_served(Instant now);
  void note_caught_up(Instant now);
  void note_backlog(std::size_t bytes) { backlog_ = bytes; }
  void note_shed(Instant now);
  void renew(Instant now);  // It is still taken for a flood.
  // Its requests come again because they have timed out.
  void note_timeout() { flood_until_ = kNever; }
  // What it waits for has been asked again, by whichever connection and for whatever reason.
  void note_repeated_read();

  // It has lately pushed. Nothing is lost if it is made to wait longer, to see whether it goes on.
  bool is_suspect(Instant now) const;
  // The finding lapses only at a turn, since a client that is not read can give no new sign.
  bool is_flood() const { return served_at_ < flood_until_; }
  // When whole requests last made its backlog longer than ever, perhaps in answer to a turn.
  Instant grew_at() const { return grew_at_; }
  // It has long had more to send than is read, so nothing shows what kind of client it is.
  bool is_hidden(Instant now) const;
  bool overflows() const { return overflows_since_ != kNever; }
  Instant active_at() const { return std::max(heard_at_, served_at_); }
  std::size_t backlog() const { return backlog_; }  // In bytes.

 private:
  void judge();

  Instant heard_at_{};
  Instant grew_at_{};
  Instant pushed_at_{};
  Instant served_at_{};
  Instant behind_since_{};
  Instant open_until_ = Instant::min();
  Instant flood_until_ = Instant::min();
  Instant overflows_since_ = kNever;
  std::uint64_t received_ = 0;
  std::size_t backlog_ = 0;
  std::size_t longest_backlog_ = 0;
  int pushes_ = 0;  // Less two for each time that its input paused inside a request.
  int pushes_unserved_ = 0;
  bool cut_ = false;
  bool is_asked_again_ = false;
};

}  // namespace quorate::overload
