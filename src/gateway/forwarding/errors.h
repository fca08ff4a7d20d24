// The errors that a gateway words itself, and the one exit by which they reach its clients.
#pragma once

#include "resp/fate.h"
#include "resp/writer.h"

namespace quorate::gateway {

inline resp::Refusal try_again(std::string_view why) { return {resp::Reason::kTryAgain, {why}}; }

// For a command that has met this error, and that may have run all the same.
inline resp::Refusal as_doubt(const resp::Refusal& error) {
  const std::string why = error.text.substr(error.text.find(' ') + 1);
  return {resp::Reason::kInDoubt, {"The command may or may not have run. " + why}};
}

class Origin;

// Every answer that is not a node's final reply leaves here. A gateway cannot see a token, so the fate of a
// request with ONCE is unknown unless a primary has vouched for it (S23).
void write_refusal(Origin& origin, const resp::Refusal& cause, resp::Fate fate, resp::Writer& reply);

}  // namespace quorate::gateway
