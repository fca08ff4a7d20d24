// Finds out whether making a client wait slows it down. Only a client that it does not slow may be refused.
//
// A closed loop sends nothing more until it has replies. A bulk load sends a stream that is cut anywhere, and
// stops when it is no longer read. An open loop goes on adding whole requests by its own clock. Each such
// addition that makes its backlog longer than ever is a *push*.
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
  void note_caught_up() { overflows_since_ = kNever; }
  void note_shed(Instant now);
  void renew(Instant now);  // It is still taken for an open loop.

  // It has lately pushed. Nothing is lost if it is made to wait longer, to see whether it goes on.
  bool is_suspect(Instant now) const;
  // The finding lapses only at a turn, since a client that is not read can give no new sign.
  bool is_open_loop() const { return served_at_ < open_until_; }
  // It has long had more to send than is read, so nothing shows what kind of client it is.
  bool is_hidden(Instant now) const;
  bool overflows() const { return overflows_since_ != kNever; }
  Instant active_at() const { return std::max(heard_at_, served_at_); }
  std::size_t backlog() const { return backlog_; }  // In bytes, at its last input.

 private:
  Instant heard_at_{};
  Instant pushed_at_{};
  Instant served_at_{};
  Instant open_until_ = Instant::min();
  Instant overflows_since_ = kNever;
  std::uint64_t received_ = 0;
  std::size_t backlog_ = 0;
  std::size_t longest_backlog_ = 0;
  int pushes_ = 0;  // Less two for each time that its input paused inside a request.
  int pushes_unserved_ = 0;
  bool cut_ = false;
};

}  // namespace quorate::overload
