#include "tools/migrate/holds.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <thread>

#include "client/fan_out.h"
#include "os/clock.h"

namespace quorate::migrate {
namespace {

constexpr Duration kAskOwnersAgainAfter = 20ms;

SlotSet slots_in(const resp::Reply& reply) {
  return reply.text.empty() ? SlotSet() : parse_slots(reply.text);
}

resp::Reply ask_owner(client::Client& primary, const Command& command) {
  resp::Reply reply = primary.call(command);
  check_server(reply, primary.address().text());
  if (reply.is_error()) throw std::runtime_error(primary.address().text() + ": " + reply.text);
  return reply;
}

// `step` returns the slots that the primary owned as it answered.
void at_every_owner(const Side& side, Duration patience, absl::FunctionRef<SlotSet(client::Client&)> step) {
  SlotSet left = SlotSet::all();
  std::string trouble = "they are moving";
  std::mutex mutex;
  for (const Instant deadline = os::now() + patience;; std::this_thread::sleep_for(kAskOwnersAgainAfter)) {
    std::vector<Shard> shards = side.shards();
    std::erase_if(shards, [&](const Shard& shard) { return (shard.slots & left).empty(); });
    client::fan_out(shards.size(), [&](std::size_t index) {
      try {
        client::Client primary(shards[index].primary, side.access(), kInspectionTimeout);
        const SlotSet done = step(primary);
        const std::lock_guard lock(mutex);
        left = left - done;
      } catch (const client::Error& error) {
        if (error.lasting) throw;
        side.watcher()->in_trouble(shards[index].primary);
        const std::lock_guard lock(mutex);
        trouble = error.what();
      }
    });
    if (left.empty()) return;
    if (os::now() > deadline)
      throw client::RefusedError(
          fmt::format("no primary answers for slots {:.80}: {}", left.text(), trouble));
    side.watcher()->refresh();
  }
}

}  // namespace

void take_hold(const Side& side, bool replace, Duration patience) {
  at_every_owner(side, patience, [&](client::Client& primary) {
    const std::string ticket = ask_owner(primary, {"QUORATE", "IMPORT", "OPEN"}).elements.at(0).text;
    Command command{"QUORATE", "IMPORT", "HOLD", ticket, side.token()};
    if (replace) command.emplace_back("REPLACE");
    return slots_in(ask_owner(primary, command));
  });
  if (!replace) return;
  at_every_owner(side, patience, [](client::Client& primary) {
    // Slots that arrive after the flush may bring libraries, so they must not count.
    const SlotSet owned = slots_in(ask_owner(primary, {"QUORATE", "HOLD", "LIST"}).elements.at(0));
    ask_owner(primary, {"FUNCTION", "FLUSH"});
    return owned;
  });
}

void release_hold(const Side& side, const std::string& token, Duration patience) {
  at_every_owner(side, patience, [&](client::Client& primary) {
    return slots_in(ask_owner(primary, {"QUORATE", "HOLD", "RELEASE", token}));
  });
}

std::map<std::string, SlotSet> list_holds(const Side& side, Duration patience) {
  std::map<std::string, SlotSet> holds;
  std::mutex mutex;
  at_every_owner(side, patience, [&](client::Client& primary) {
    const std::vector<resp::Reply> list = ask_owner(primary, {"QUORATE", "HOLD", "LIST"}).elements;
    const std::lock_guard lock(mutex);
    for (std::size_t i = 1; i < list.size(); ++i) {
      SlotSet& slots = holds[list[i].elements.at(0).text];
      slots = slots | slots_in(list[i].elements.at(1));
    }
    return slots_in(list.at(0));
  });
  return holds;
}

SlotSet accept(const Side& side, Duration patience) {
  SlotSet accepted;
  if (side.token().empty()) return accepted;
  for (const auto& [token, slots] : list_holds(side, patience)) {
    release_hold(side, token, patience);
    accepted = accepted | slots;
  }
  return accepted;
}

}  // namespace quorate::migrate
