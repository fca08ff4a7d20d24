// Why a request gets no answer of its own. Router::error() puts it into words.
#pragma once

#include <optional>

#include "base/slots.h"
#include "resp/refusals.h"

namespace quorate::serving {

// What a request asks of the shard.
struct Need {
  std::optional<Slot> slot;  // None for a command on this node's whole shard.
  bool write = false;
  bool during_restore = false;    // It has no slot, and may run while some are withheld.
  bool reads_lone_write = false;  // As things stood when it was last offered.
  bool may_overtake = false;      // It adds no data, and shares no key with those that were refused for that.
  bool keeps_own_order = false;   // A gateway's read, whose reply it drops if that has overtaken a request.
  bool of_migration = false;      // It may run on slots that a migration holds.
  bool may_be_stale = false;      // If it only reads, it may run on a standby.
  bool in_any_role = false;       // It neither shows nor changes a key, so a standby runs it too.
  bool spans_slots = false;       // It has no slot, and must not overtake a refusal for any.
  bool counts_keys = false;       // It may run during a restore, but its answer would be old at a standby.
};

struct Refusal {
  resp::Reason reason = resp::Reason::kUnconfirmedWrite;
  std::optional<Slot> slot;

  friend bool operator==(const Refusal&, const Refusal&) = default;
};

}  // namespace quorate::serving
