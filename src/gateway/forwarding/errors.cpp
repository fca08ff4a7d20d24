#include "gateway/forwarding/errors.h"

#include "base/testing.h"
#include "gateway/forwarding/origin.h"

namespace quorate::gateway {

void write_refusal(Origin& origin, const resp::Refusal& cause, resp::Fate fate, resp::Writer& reply) {
  if (QUORATE_BROKEN("S23_gateway")) fate = resp::Fate::kNotRun;
  origin.doubted |= fate == resp::Fate::kUnknown;
  if (cause.reason == resp::Reason::kWatchFailed && fate == resp::Fate::kNotRun) return reply.null_array();
  reply.error(as_told(cause, fate).text);
}

}  // namespace quorate::gateway
