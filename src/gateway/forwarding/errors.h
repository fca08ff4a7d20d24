// The errors that the forwarder words itself.
#pragma once

#include "resp/refusals.h"

namespace quorate::gateway {

inline constexpr std::string_view kBehindRefusal =
    "TRYAGAIN An earlier request of this connection was refused";

inline resp::Refusal try_again(std::string_view why) { return {resp::Reason::kTryAgain, {why}}; }

// For a command that has met this error, and that may have run all the same.
inline resp::Refusal as_doubt(const resp::Refusal& error) {
  const std::string why = error.text.substr(error.text.find(' ') + 1);
  return {resp::Reason::kInDoubt, {"The command may or may not have run. " + why}};
}

// An error in a node's own words.
inline resp::Refusal as_worded(resp::Reason reason, std::string_view text) {
  resp::Refusal error;
  error.reason = reason;
  error.text = text;
  return error;
}

}  // namespace quorate::gateway
