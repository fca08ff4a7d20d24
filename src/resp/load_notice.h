// What a node pushes about its load, between the replies on a gateway's shared link.
#pragma once

#include <optional>

#include "resp/reply.h"
#include "resp/writer.h"

namespace quorate::resp {

struct LoadNotice {
  // These numbers are sent, and a gateway ignores those that it does not know.
  enum class Kind : std::int64_t {
    kNoted,   // It stands in for a reply to GATEWAY SHED.
    kWaited,  // The next request has waited this many microseconds for its turn.
    kTook,    // The request before it has run for this many microseconds.
    kExempt,  // 1 if the link's user is never shed from now on, and 0 if it may be again.
  };

  void write(Buffer& out) const {
    Writer writer(out, Protocol::kResp3);
    writer.raw(kStart);
    writer.integer(static_cast<std::int64_t>(kind));
    writer.integer(value);
  }
  static std::optional<LoadNotice> parse(std::string_view push) {
    Token kind, value;
    if (!push.starts_with(kStart)) return std::nullopt;
    push.remove_prefix(kStart.size());
    read_token(push, kind);
    read_token(push, value);
    return LoadNotice{static_cast<Kind>(kind.integer), value.integer};
  }

  Kind kind = Kind::kNoted;
  std::int64_t value = 0;

 private:
  static constexpr std::string_view kStart = ">3\r\n+load\r\n";
};

}  // namespace quorate::resp
