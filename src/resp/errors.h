// What an error reply says about its request. Each function takes the error's text, with or without the '-'.
#pragma once

#include <optional>
#include <string_view>

#include "base/address.h"
#include "base/slots.h"

namespace quorate::resp {

// A server with no seat for a connection says this in place of a reply, and hangs up.
inline constexpr std::string_view kNoSeat = "ERR max number of clients reached";

// The first word, such as MOVED.
std::string_view error_code(std::string_view error);

// The request did not run and never will, so it is safe to send again.
bool did_not_happen(std::string_view error);
// It did not happen because of the cluster's state, so it may succeed unchanged, later or at another node.
bool worth_retrying(std::string_view error);
// The client lacks a login or a right, so repeating the request is of no use.
bool access_denied(std::string_view error);
// The right that it lacks is that to EVAL or EVAL_RO.
bool eval_denied(std::string_view error);

struct Redirect {
  Slot slot;
  Address owner;
};
std::optional<Redirect> parse_redirect(std::string_view error);  // Of a MOVED.

}  // namespace quorate::resp
