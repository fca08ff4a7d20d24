#include "cluster/state/event.h"

namespace quorate::cluster {

std::string_view name_of(EventKind kind) {
  switch (kind) {
    using enum EventKind;
    case kNote:
      return "note";
    case kCreate:
      return "create";
    case kJoin:
      return "join";
    case kSuspect:
      return "suspect";
    case kFail:
      return "fail";
    case kStand:
      return "stand";
    case kTakeOver:
      return "take-over";
    case kFirstWrite:
      return "first-write";
    case kEvict:
      return "evict";
    case kAdmit:
      return "admit";
    case kMove:
      return "move";
    case kSettle:
      return "settle";
    case kRenewal:
      return "renewal";
    case kNodeFailed:
      return "node-failed";
    case kNodeBack:
      return "node-back";
    case kNewPrimary:
      return "new-primary";
    case kHeal:
      return "heal";
    case kLeave:
      return "leave";
    case kRecover:
      return "recover";
    case kDisk:
      return "disk";
    case kRefused:
      return "refused";
    case kFlush:
      return "flush";
    case kRestore:
      return "restore";
    case kPromote:
      return "promote";
    case kUser:
      return "user";
    case kSetting:
      return "setting";
  }
  return "note";
}

std::optional<EventKind> event_kind_named(std::string_view name) {
  for (unsigned number = 0; number <= UINT8_MAX; ++number) {
    if (const auto kind = static_cast<EventKind>(number); name_of(kind) == name) return kind;
  }
  return std::nullopt;
}

bool is_deed(EventKind kind) {
  using enum EventKind;
  return kind == kFlush || kind == kRestore || kind == kRecover || kind == kPromote || kind == kUser ||
         kind == kSetting;
}

bool is_echo(EventKind kind) {
  using enum EventKind;
  return kind == kNodeFailed || kind == kNodeBack || kind == kNewPrimary;
}

}  // namespace quorate::cluster
