// Finds the Reason of an error reply. This is the only code that reads an error's words. Each function takes
// the error's text or its whole encoded reply.
#pragma once

#include <optional>
#include <string_view>

#include "base/address.h"
#include "base/slots.h"
#include "resp/buffer.h"
#include "resp/refusals.h"

namespace quorate::resp {

struct Error {
  Reason reason = Reason::kOther;
  // What stands for the {} of the reason's text, from the first to the last. If the text is not the table's,
  // it is all that follows the first word.
  std::string_view detail;
};

// For errors of any node or of Redis. One that has no row of its own gets the row of its first word.
Error parse_error(std::string_view error);
inline Reason reason_of(std::string_view error) { return parse_error(error).reason; }

inline constexpr std::string_view kRefusedRepeat = "It may have run before under ONCE. This attempt got: ";
// What a request gets in place of `error`, if an earlier attempt under its ONCE token may have run.
inline Refusal refused_repeat(std::string_view error) {
  return {Reason::kInDoubt, {std::string(kRefusedRepeat).append(error)}};
}
// The error itself, or the one for which it discards a transaction or refuses a repeat.
inline std::string_view root_error(std::string_view error) {
  const auto [reason, detail] = parse_error(error);
  if (reason == Reason::kInDoubt && detail.starts_with(kRefusedRepeat))
    return detail.substr(kRefusedRepeat.size());
  return reason == Reason::kDiscarded ? detail : error;
}
inline bool found_no_room(std::string_view reply) {
  return reply.starts_with('-') && remedy_for(reason_of(root_error(reply))) == Remedy::kRoom;
}
// The first word, for counting and showing errors.
std::string_view error_code(std::string_view error);

struct Redirect {
  Slot slot;
  Address owner;
};
std::optional<Redirect> parse_redirect(std::string_view error);  // Of a MOVED.

// A gateway may ask for refusals with their Reason's number, so that it
// does not depend on their words. Such a reply is a blob error, which no command or script can produce. Its
// body is the number and then the plain reply: "!18\r\n2-TRYAGAIN Not now\r\n".
void write_refusal(Buffer& out, const Refusal& refusal, bool coded);
// If `reply` is coded, makes it the plain reply and returns its reason, unless that is new to this release.
std::optional<Reason> take_code(std::string_view& reply);

inline bool worth_retrying(std::string_view error) { return worth_retrying(reason_of(error)); }
inline bool access_denied(std::string_view error) { return access_denied(reason_of(error)); }

}  // namespace quorate::resp
