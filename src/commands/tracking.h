// What a client has asked for with CLIENT TRACKING and CLIENT CACHING, at a node or at a gateway.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "resp/request_parser.h"
#include "resp/writer.h"

namespace quorate::commands {

struct Command;

// A RESP2 connection gets invalidations as messages of this channel.
inline constexpr std::string_view kInvalidationChannel = "__redis__:invalidate";

// With no key, it tells the client to drop everything. Only a gateway's link is told of the `writer`.
std::string encode_invalidation(resp::Protocol protocol, std::span<const std::string> keys,
                                std::uint64_t writer = 0);

// These two take a whole reply or push, in RESP3.
inline bool is_invalidation(std::string_view reply) {
  return reply.starts_with('>') && reply.substr(2).starts_with("\r\n$10\r\ninvalidate\r\n");
}
struct HeardInvalidation {
  std::vector<std::string> keys;
  std::uint64_t writer = 0;
};
HeardInvalidation read_invalidation(std::string_view push);

struct Tracking {
  enum class Mode : std::uint8_t { kOff, kEveryRead, kOptIn, kOptOut, kBroadcast };

  // These take null for a client that does not track, and write any error to `reply`.
  // Gives the state that CLIENT TRACKING asks for.
  static std::optional<Tracking> read(const Tracking* before, resp::Args args, resp::Writer& reply);
  static void answer_caching(Tracking* tracking, std::string_view choice, resp::Writer& reply);
  static void answer_getredir(const Tracking* tracking, resp::Writer& reply);
  static void answer_info(const Tracking* tracking, resp::Writer& reply);

  // Whether the client may cache what its present request reads, key by key.
  bool covers_reads() const {
    return mode == Mode::kEveryRead || mode == (opted ? Mode::kOptIn : Mode::kOptOut);
  }
  // Call it after each request, whether that ran or was refused. `command` is null if it is unknown.
  void request_ended(const Command* command, bool in_multi);
  std::size_t bytes() const;

  Mode mode = Mode::kOff;
  bool no_loop = false;
  bool opted = false;  // By CLIENT CACHING, for the next command or transaction.
  // Its rights may have shrunk since its cache was last emptied, so it may hold keys that it cannot read.
  bool may_hold_hidden_keys = false;
  bool redirect_broken = false;
  std::uint64_t redirect = 0;  // The id of the client that gets its invalidations, if another does.
  std::vector<std::string> prefixes;
  std::size_t prefix_bytes = 0;
  QUORATE_FIELDS(mode, no_loop, opted, prefixes, prefix_bytes)  // For a gateway that takes over.
};

}  // namespace quorate::commands
