// What a client may conclude about its request, and the one rule that fits a refusal to that (S23).
#pragma once

#include "resp/errors.h"

namespace quorate::resp {

// The fate of a request with ONCE covers every attempt under its tokens, on any connection.
enum class Fate : std::uint8_t {
  kUnknown,  // The default, so that a path which has proved nothing claims nothing.
  kNotRun,
  kRan,
};

// The error that a client gets, if its request has this fate and the present attempt has met `cause`.
// Clients must follow MOVED, and NOPERM must show nothing of a token, so those two speak of one attempt.
inline Refusal as_told(const Refusal& cause, Fate fate) {
  const bool stands = fate != Fate::kUnknown || cause.reason == Reason::kMoved ||
                      is_kind_of(cause.reason, Reason::kNoPermission) ||
                      is_kind_of(cause.reason, Reason::kInDoubt);
  return stands ? cause : refused_repeat(cause.text);
}

// The opposite, for a gateway: the cause, if a node has told it as that of a request in doubt.
inline std::optional<Refusal> cause_of_doubt(const Refusal& told) {
  if (told.reason != Reason::kInDoubt) return std::nullopt;
  const std::string_view cause = root_error(told.text);
  if (cause.size() == told.text.size()) return std::nullopt;
  return Refusal::worded(reason_of(cause), cause);
}

// A gateway answers such a refusal with another send, and vouches for nothing if it gives up. So a node tells
// it only the fate of this send.
constexpr bool is_left_to_gateway(Reason reason) {
  return (worth_retrying(reason) && reason != Reason::kNoReplicas) || remedy_for(reason) == Remedy::kGateway;
}

}  // namespace quorate::resp
