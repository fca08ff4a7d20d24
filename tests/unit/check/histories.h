// Writes operations for the history checker's tests. Times are in milliseconds.
#pragma once

#include "check/history.h"

namespace quorate::check {

inline Operation timed(int sent, int answered, Outcome outcome, Command command, std::string reply = "") {
  const bool reads = command[0] == "GET" || command[0] == "HKEYS";
  return {.object = command[1],
          .writes = !reads,
          .outcome = outcome,
          .sent = Instant(std::chrono::milliseconds(sent)),
          .answered = Instant(std::chrono::milliseconds(answered)),
          .commands = {std::move(command)},
          .replies = {std::move(reply)}};
}

inline Operation done(int sent, int answered, Command command, std::string reply) {
  return timed(sent, answered, Outcome::kDone, std::move(command), std::move(reply));
}

inline Operation unknown(int sent, Command command) {
  return timed(sent, sent + 1, Outcome::kUnknown, std::move(command));
}

inline Operation refused(int sent, Command command) {
  return timed(sent, sent + 1, Outcome::kRefused, std::move(command));
}

}  // namespace quorate::check
