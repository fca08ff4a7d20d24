// Why a request gets no answer of its own. Router::error() puts it into words.
#pragma once

#include <cstdint>
#include <optional>

#include "base/slots.h"

namespace quorate::serving {

// What a request asks of the shard.
struct Need {
  std::optional<Slot> slot;  // None for a command on this node's whole shard.
  bool write = false;
  bool during_restore = false;    // It has no slot, and may run while some are being restored.
  bool reads_lone_write = false;  // As things stood when it was last offered.
  bool may_overtake = false;      // It adds no data, and shares no key with those that were refused for that.
  bool keeps_own_order = false;   // A gateway's read, whose reply it drops if that has overtaken a request.
};

struct Refusal {
  // All but the first promise that the request did not take effect, and never will (S6).
  enum class Reason : std::uint8_t {
    kInDoubt,
    kMoved,
    kBehindRedirect,  // An earlier request was redirected, and the slot has since come back or lost its
                      // owner.
    kTooFewCopies,
    kLoneWrite,  // A read that may see a write which too few copies hold (N10).
    kDiskFailing,
    kOutOfMemory,
    kRestoring,
    kUnconfirmed,  // This node leads, but cannot prove it.
    kNoCluster,
    kReadOnly,    // A write with no key, at a node that leads nothing.
    kNotPrimary,  // The same, for a read.
    kNoShard,
    kShardDown,
    kElecting,
  };

  Reason reason = Reason::kInDoubt;
  std::optional<Slot> slot;

  friend bool operator==(const Refusal&, const Refusal&) = default;
};

}  // namespace quorate::serving
