// A step worth a line in the operator's log.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace quorate::cluster {

// docs/dev/admin-api.md describes each.
enum class EventKind : std::uint8_t {
  kNote,
  kCreate,
  kJoin,
  kSuspect,
  kFail,
  kStand,
  kTakeOver,
  kFirstWrite,
  kEvict,
  kAdmit,
  kMove,
  kSettle,
  kRenewal,
  kNodeFailed,
  kNodeBack,
  kNewPrimary,
  kHeal,
  kLeave,
  kRecover,
  kDisk,
  kRefused,
  kFlush,
  kRestore,
  kPromote,
  kUser,
  kSetting,
};

std::string_view name_of(EventKind kind);
std::optional<EventKind> event_kind_named(std::string_view name);
// Whether a user has caused it, so that it is synced at once.
bool is_deed(EventKind kind);
// Whether every node logs it, on hearing what one of them decided.
bool is_echo(EventKind kind);

struct Event {
  EventKind kind = EventKind::kNote;
  std::string text;
  std::optional<ShardId> shard;
  std::optional<NodeId> node;
  Epoch epoch;
  std::vector<NodeId> voters;  // Those whose answers decided it, out of `seats`.
  unsigned seats = 0;
  bool planned = false;      // For kNewPrimary: the old primary handed over.
  std::int64_t time_us = 0;  // Unix time.
};

}  // namespace quorate::cluster
