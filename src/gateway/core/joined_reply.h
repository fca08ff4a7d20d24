// A reply that is made from the replies to a command's parts. It keeps their buffers and refers to them, so
// that it is never whole in one place.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "resp/writer.h"

namespace quorate::gateway {

// It is written once, through a Joiner, and then taken from its start. It may move at any other time.
class JoinedReply {
 public:
  explicit JoinedReply(std::vector<std::string> parts = {});

  const std::vector<std::string>& parts() const { return parts_; }
  resp::Buffer& tail() { return own_; }  // What is appended here comes last.

  std::size_t size() const { return own_.size() - own_taken_ + quoted_bytes_; }  // That is yet to be taken.
  // It frees nothing until it is destroyed.
  std::size_t memory() const { return parts_bytes_ + own_.size() + quotes_.size() * sizeof(Quote); }
  bool is_untouched() const { return quotes_.empty() && own_taken_ == 0; }  // It is no more than its tail.
  // Moves up to that many of its first bytes to `out`.
  void take(resp::Buffer& out, std::size_t most = SIZE_MAX);

 private:
  friend class Joiner;

  struct Quote {
    std::size_t at;  // In own_.
    std::string_view bytes;
  };

  std::vector<std::string> parts_;
  std::size_t parts_bytes_ = 0;
  resp::Buffer own_;
  std::size_t own_taken_ = 0;
  std::vector<Quote> quotes_;
  std::size_t next_quote_ = 0;
  std::size_t quoted_bytes_ = 0;
};

// Writes a JoinedReply. The limit is on what it copies.
class Joiner : public resp::Writer {
 public:
  Joiner(JoinedReply& reply, resp::Protocol protocol, std::size_t limit)
      : Writer(reply.own_, protocol, limit), reply_(reply) {}

  // As raw(), for bytes that lie in the reply's parts. Nothing may be inserted or rewound before them.
  void quote(std::string_view bytes);

 private:
  JoinedReply& reply_;
};

}  // namespace quorate::gateway
