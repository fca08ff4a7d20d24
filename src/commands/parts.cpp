#include "commands/parts.h"

#include <fmt/core.h>

#include "commands/lua/engine.h"

namespace quorate::commands {

std::string fault_error(const Prepared& request) {
  constexpr std::size_t kShown = 128;
  switch (request.fault) {
    case Prepared::Fault::kUnknownSubcommand:
      return unknown_subcommand_error(request.args);
    case Prepared::Fault::kArity:
      return arity_error(*request.command);
    case Prepared::Fault::kCrossSlot:
      return std::string(kCrossSlot);
    default:
      break;
  }
  std::string shown;
  for (const std::string_view argument : request.args.subspan(1)) {
    if (shown.size() >= kShown) break;
    shown += fmt::format("'{}' ", argument.substr(0, kShown - shown.size()));
  }
  return fmt::format("ERR unknown command '{}', with args beginning with: {}",
                     request.args[0].substr(0, kShown), shown);
}

bool is_refusal(std::string_view reply) {
  constexpr std::string_view kCodes[] = {"MOVED", "ASK",      "TRYAGAIN", "CLUSTERDOWN", "NOREPLICAS",
                                         "OOM",   "NOSCRIPT", "LOADING",  "READONLY",    "MASTERDOWN"};
  if (!reply.starts_with('-')) return false;
  return std::ranges::count(kCodes, reply.substr(1, reply.find_first_of(" \r") - 1)) != 0;
}

Executor::Parts::Parts(keyspace::Keyspace& keyspace, Host& server, Options settings,
                       const std::vector<Family>& families)
    : db(keyspace),
      host(server),
      options(std::move(settings)),
      table(families),
      stats(table.all().size()),
      users(table),
      waiters(keyspace),
      channels(*this, server) {}

Executor::Parts::~Parts() {
  if (listening) db.set_listener(nullptr);
}

void Executor::Parts::run_inside(const Call& outer, const Command& command, Args args, resp::Writer& reply) {
  // An error that no client retries: earlier commands have taken effect.
  constexpr std::size_t kMaxEffectBytes = 1 << 30;
  if (command.has(kWrite) && db.recorded_bytes() > kMaxEffectBytes) {
    return reply.error("ERR One transaction or script may write 1 GiB at most");
  }
  Call call{command, args, db.slot(), db, reply, outer.now_ms, outer.session, outer.executor, false};
  run(call);
}

void Executor::Parts::listen() {
  if (!std::exchange(listening, true)) db.set_listener(this);
}

void Executor::Parts::key_changed(Slot slot, std::string_view key) {
  if (slot == kLibrarySlot) return;
  transactions.key_changed(key);
  waiters.key_changed(key);
}

void Executor::Parts::slot_dropping(Slot slot) {
  // Served slots go all together, so one pass over the watched keys does for all that a request drops.
  if (!db.served().contains(slot) || (current.session != nullptr && std::exchange(current.flushed, true)))
    return;
  transactions.keys_dropping(db);
  waiters.keys_dropping();
}

void Executor::Parts::push(Session& session, std::string_view message) {
  &session == current.session ? own_pushes.append(message) : host.push(session, message);
}

}  // namespace quorate::commands
