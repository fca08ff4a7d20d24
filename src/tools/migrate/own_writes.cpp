#include "tools/migrate/own_writes.h"

#include <absl/strings/ascii.h>

#include <numeric>

namespace quorate::migrate {

bool is_write(const Command& command) {
  const std::string& name = command[0];
  return name != "DUMP" && name != "PEXPIRETIME" && name != "STRLEN";
}

std::vector<resp::Reply> OwnWrites::counting(const std::vector<client::Routed>& commands, Send send) {
  std::unique_lock turn(turnstile_);
  const std::shared_lock sending(in_flight_);
  turn.unlock();
  std::vector<resp::Reply> replies;
  const auto note_all = [&] {
    const std::lock_guard lock(mutex_);
    for (std::size_t i = 0; i < commands.size(); ++i) {
      if (is_write(commands[i].command) && (replies.empty() || !replies[i].is_error())) note(commands[i]);
    }
  };
  try {
    replies = send();
  } catch (...) {
    note_all();
    throw;
  }
  note_all();
  return replies;
}

void OwnWrites::note(const client::Routed& routed) {
  const Command& command = routed.command;
  const bool nested = command[0] == "FUNCTION" || command[0] == "XGROUP";
  const std::string name = absl::AsciiStrToLower(nested ? command[0] + '|' + command[1] : command[0]);
  ++by_slot_.try_emplace(name, kSlotCount).first->second[routed.slot];
}

void OwnWrites::with_none_in_flight(absl::FunctionRef<void()> work) {
  const std::lock_guard turn(turnstile_);
  const std::lock_guard lock(in_flight_);
  work();
}

WriteCounts OwnWrites::count(const SlotSet& slots) const {
  const std::lock_guard lock(mutex_);
  WriteCounts counts;
  for (const auto& [name, of_slot] : by_slot_) {
    std::uint64_t& sum = counts[name];
    for (const SlotRange range : slots.ranges())
      sum = std::accumulate(&of_slot[range.first], &of_slot[range.last] + 1, sum);
  }
  return counts;
}

bool OwnWrites::may_cause(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return (name == "xgroup|createconsumer" || name == "xgroup|setid" || name == "xack") &&
         by_slot_.contains("xclaim");
}

}  // namespace quorate::migrate
