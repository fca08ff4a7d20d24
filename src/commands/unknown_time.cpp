#include "commands/unknown_time.h"

#include "commands/parts.h"

namespace quorate::commands {
namespace {

// SCAN, KEYS and RANDOMKEY, and SORT with its patterns.
bool looks_at_unnamed_keys(const Command& command) {
  const bool searches = command.group == Group::kGeneric && command.keys.first == 0 && !command.has(kFast);
  return command.has(kReadsOtherKeys) || (searches && command.has(kRead));
}

}  // namespace

void require_time(const Call& call) {
  Executor::Parts& parts = call.executor.parts();
  if (parts.knows_time) return;
  parts.stop(resp::Reason::kTimeUnknown);
  throw Stopped();
}

void require_time_for_keys(const Call& call) {
  if (call.command.has(kChannels)) return;
  bool meets_deadline = looks_at_unnamed_keys(call.command) && call.db.counts().expiring != 0;
  call.executor.parts().table.for_each_key(call.command, call.args, [&](std::string_view key) {
    const keyspace::Item* item = call.db.peek(key_slot(key), key);
    meets_deadline |= item != nullptr && item->next_deadline() != keyspace::kNoDeadline;
  });
  if (meets_deadline) require_time(call);
}

}  // namespace quorate::commands
