// EVAL, EVALSHA and SCRIPT.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "base/testing.h"
#include "commands/expectation.h"
#include "commands/families.h"
#include "commands/keys/digest.h"
#include "commands/lua/engine.h"
#include "commands/parts.h"
#include "commands/scripts/library_slot.h"
#include "keyspace/slot_size.h"
#include "keyspace/strings.h"

namespace quorate::commands {
namespace {

constexpr auto kScript = LibrarySlot::Kind::kScript;
constexpr std::string_view kNoSuchScript = text_of(resp::Reason::kNoScript);

using keyspace::kEvaluatedScript;
using keyspace::kLoadedScript;
constexpr std::size_t kScriptsBeforeEviction = 4096;
constexpr std::size_t kScriptBytesWhenFull = 4 << 20;

// A hash as the client gave it, in lower case.
class Sha {
 public:
  explicit Sha(std::string_view given) : size_(given.size() == sizeof text_ ? sizeof text_ : 0) {
    std::transform(given.begin(), given.begin() + size_, text_, absl::ascii_tolower);
  }
  std::string_view view() const { return {text_, size_}; }

 private:
  char text_[40];
  std::size_t size_;
};

std::optional<std::string_view> stored_body(const Call& call, std::string_view sha) {
  const auto stored = LibrarySlot(call.db).get(kScript, sha);
  return stored && !stored->empty() ? std::optional(stored->substr(1)) : std::nullopt;
}

// Evicts the next few idle scripts of EVAL that a cursor, going round and round the slot, comes to.
void evict_scripts(Call& call) {
  constexpr int kMaxSteps = 64;
  std::uint64_t& cursor = call.executor.parts().script_eviction_cursor;
  std::vector<std::string> victims;
  for (int step = 0; step < kMaxSteps && victims.empty(); ++step) {
    cursor = call.db.scan_slot(kLibrarySlot, cursor, [&](const keyspace::Item& item) {
      if (item.key().starts_with(static_cast<char>(kScript)) && item.type() == keyspace::Type::kString &&
          keyspace::string_value(item).starts_with(kEvaluatedScript) &&
          !call.executor.parts().scripts_in_use.contains(item.key().substr(1))) {
        victims.emplace_back(item.key().substr(1));
      }
    });
  }
  for (const std::string& sha : victims) LibrarySlot(call.db).erase(kScript, sha);
}

// Clients load a script on all shards before they run it on one, and may need it to free a full shard.
// In a transaction it would be a first write, after which the others are not refused for memory.
bool has_room_for(const Call& call, std::size_t bytes) {
  if (!call.executor.parts().out_of_memory()) return true;
  if (call.executor.host().shortage() == resp::Reason::kOutOfDisk || call.session.in_multi) return false;
  std::uint64_t cursor = 0;
  do {
    cursor = call.db.scan_slot(kLibrarySlot, cursor,
                               [&](const keyspace::Item& item) { bytes += keyspace::estimate_bytes(item); });
  } while (cursor != 0 && bytes <= kScriptBytesWhenFull);
  return bytes <= kScriptBytesWhenFull;
}

// Returns whether the shard has the script.
bool store(Call& call, std::string_view sha, char arrival, std::string_view body) {
  LibrarySlot library(call.db);
  const auto stored = library.get(kScript, sha);
  if (stored && (arrival == kEvaluatedScript || stored->starts_with(kLoadedScript))) return true;
  if (!has_room_for(call, stored ? 0 : body.size())) return false;
  if (call.db.count(kLibrarySlot) >= kScriptsBeforeEviction) evict_scripts(call);
  library.set(kScript, sha, fmt::format("{}{}", arrival, body));
  return true;
}

bool run_script(Call& call, std::string_view sha, std::string_view body) {
  const auto key_count = read_key_count(call);
  if (!key_count) return false;
  lua::Engine& engine = lua::Engine::of(call);
  const lua::Program* program = engine.compile_script(call, sha, body);
  if (program != nullptr) engine.run(call, *program, sha, *key_count, call.command.has(kRead));
  return program != nullptr;
}

void eval(Call& call) {
  const std::string sha = sha1_hex(call[1]);
  if (run_script(call, sha, call[1])) store(call, sha, kEvaluatedScript, call[1]);
}

const Expectation* expectation_of(const Call& call) {
  const Expectation* const expected = call.session.expectation.get();
  return expected != nullptr && expected->in_force ? expected : nullptr;
}

const OfferedScript* find_offer(const Call& call, std::string_view sha) {
  const Expectation* const expected = expectation_of(call);
  if (expected == nullptr) return nullptr;
  const auto offer = expected->offered.find(sha);
  return offer != expected->offered.end() ? &offer->second : nullptr;
}

// K2. The user must be one who could have stored the script here, since any user can speak as a gateway.
bool would_take(const Call& call, const OfferedScript* offer) {
  const auto may_send = [&](std::string_view name) {
    return call.session.user->commands[call.executor.parts().table.find_full_name(name)->id];
  };
  return offer != nullptr && offer->mark &&
         (offer->mark->covers(keyspace::flushes_in(call.db.store())) || QUORATE_BROKEN("K2_mark")) &&
         std::ranges::any_of(std::array{"eval", "eval_ro", "script|load"}, may_send);
}

bool compiles(Call& call, std::string_view sha, std::string_view body) {
  const std::size_t start = call.reply.mark();
  const bool compiled = lua::Engine::of(call).compile_script(call, sha, body) != nullptr;
  call.reply.rewind(start);
  return compiled;
}

bool is_hexadecimal(std::string_view sha) {
  return !sha.empty() && std::ranges::all_of(sha, absl::ascii_isxdigit);
}

void run_missing_script(Call& call, std::string_view sha) {
  Executor::Parts& parts = call.executor.parts();
  const OfferedScript* const offer = find_offer(call, sha);
  if (would_take(call, offer) && sha1_hex(offer->body) == sha && compiles(call, sha, offer->body)) {
    parts.scripts_in_use.note(sha);
    if (run_script(call, sha, offer->body)) store(call, sha, kEvaluatedScript, offer->body);
    return;
  }
  if (offer == nullptr && call.session.gateway_level >= kFifthProtocolLevel && is_hexadecimal(sha)) {
    parts.stop({resp::Reason::kNeedScript, {sha}});
    parts.current.put_off = true;
  } else if (call.session.gateway && call.session.in_multi) {
    // The gateway's client has no way to tell which shards lack the script.
    parts.stop(resp::Reason::kNoScript);
  }
  call.fail(kNoSuchScript);
}

void evalsha(Call& call) {
  const Sha sha(call[1]);
  const auto body = stored_body(call, sha.view());
  if (!body) return run_missing_script(call, sha.view());
  call.executor.parts().scripts_in_use.note(sha.view());
  run_script(call, sha.view(), *body);
}

// Some clients send these to replicas too. A replica answers, but gets its scripts from its primary.
bool leads(const Call& call) { return static_cast<bool>(call.executor.parts().tenure); }

void load_script(Call& call) {
  const std::string sha = sha1_hex(call[2]);
  if (lua::Engine::of(call).compile_script(call, sha, call[2]) == nullptr) return;
  if (leads(call) && !store(call, sha, kLoadedScript, call[2]))
    return call.fail(call.executor.parts().refuse_for_memory());
  call.reply.bulk(sha);
}

void note_flush(Call& call) {
  const Expectation* const expected = expectation_of(call);
  const std::uint64_t number = expected != nullptr ? expected->flush_number : 0;
  const keyspace::ScriptStamp stamp = stamp_for_scripts(call);
  const keyspace::FlushMark flush{number, number == 0 ? stamp.for_script().time + 1 : 0};
  if (number != 0 || call.executor.host().protocol_level() >= kFifthProtocolLevel)
    LibrarySlot(call.db).set(LibrarySlot::Kind::kFlushes, "", encoded(stamp.flushes | flush));
}

// The answer must be the primary's, and confirmed.
void refine_next_flush(Executor& /*executor*/, const Session& /*session*/, Args /*args*/, Need& need) {
  need.access = Access::kRead;
}

// The clock keeps a number from being used again after a recovery, or by the other cluster of a pair.
void next_flush(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  const keyspace::ScriptStamp stamp = stamp_for_scripts(call);
  call.reply.integer(static_cast<std::int64_t>(std::max(stamp.flushes.number + 1, stamp.time)));
}

void flush_scripts(Call& call) {
  if (!has_flush_options(call)) return call.fail("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
  if (leads(call)) {
    LibrarySlot(call.db).clear(kScript);
    note_flush(call);
  }
  call.executor.parts().lua.reset();
  call.reply.ok();
}

void exists(Call& call) {
  call.reply.array(call.size() - 2);
  for (const std::string_view given : call.args.subspan(2)) {
    const Sha sha(given);
    call.reply.integer(stored_body(call, sha.view())                    ? 1
                       : would_take(call, find_offer(call, sha.view())) ? 2
                                                                        : 0);
  }
}

// Only gateways of 0.3.1 ask this. Whoever may call a script by its hash can learn the answer anyway, so it
// needs no right to SCRIPT EXISTS.
void stored(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  if (!is_word(call[3], "evalsha") && !is_word(call[3], "evalsha_ro"))
    return call.fail("ERR The command must be EVALSHA or EVALSHA_RO");
  const std::array<std::string_view, 3> by_hash{call[3], call[2], "0"};
  if (!call.session.authenticated ||
      !call.executor.permits(call.session, call.executor.parts().resolve(by_hash)))
    return call.fail("NOPERM This user may not run scripts by their hashes");
  // A slot takes its shard's scripts along, but only those from before it was stopped for its move.
  bool all_open = true;
  try {
    parse_slots(call[4]).for_each(
        [&](Slot slot) { all_open = all_open && call.executor.host().is_open(slot, false); });
  } catch (const std::invalid_argument&) {
    return call.fail("ERR Invalid slots");
  }
  const Sha sha(call[2]);
  const bool is_stored = stored_body(call, sha.view()).has_value();
  if (is_stored) call.executor.parts().scripts_in_use.note(sha.view());
  call.reply.array(2);
  call.reply.integer(is_stored ? 1 : 0);
  call.reply.integer(is_stored && all_open ? 1 : 0);
}

void show(Call& call) {
  const auto body = stored_body(call, Sha(call[2]).view());
  body ? call.reply.bulk(*body) : call.fail(kNoSuchScript);
}

constexpr Flags kRuns = kNoScript | kRunsOthers;
constexpr Flags kManages = kManagesScripts | kNoScript | kOnReplicas;
constexpr Keys kCountedKeys{.count_at = 2};
constexpr Group kScriptGroup = Group::kScripting;
constexpr Command kScriptCommands[] = {
    {"eval", -3, kWrite | kRuns | kUndoable | kScriptByBody, kScriptGroup, kCountedKeys, eval,
     "script numkeys [key ...] [argument ...]", "Runs a Lua script, whose writes form one entry."},
    {"eval_ro", -3, kRead | kRuns | kScriptByBody, kScriptGroup, kCountedKeys, eval,
     "script numkeys [key ...] [argument ...]", "Runs a Lua script that may not write."},
    {"evalsha", -3, kWrite | kRuns | kUndoable | kScriptByHash, kScriptGroup, kCountedKeys, evalsha,
     "sha1 numkeys [key ...] [argument ...]", "Runs a stored script."},
    {"evalsha_ro", -3, kRead | kRuns | kScriptByHash, kScriptGroup, kCountedKeys, evalsha,
     "sha1 numkeys [key ...] [argument ...]", "Runs a stored script, which may not write."},
    {"script|load", 3, kWrite | kManages, kScriptGroup, kNoKeys, load_script, "script",
     "Stores a script on every copy of this shard, and returns its SHA-1."},
    {"script|flush", -2, kWrite | kManages | kForEveryShard, kScriptGroup, kNoKeys, flush_scripts,
     "[ASYNC | SYNC]", "Removes this shard's scripts."},
    {"gateway|nextflush", 2, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, next_flush, "",
     "For gateways: gives a number for a flush of scripts, which is above those of this shard's earlier "
     "ones.",
     refine_next_flush},
    {"gateway|stored", 5, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, stored,
     "sha1 command ranges",
     "For gateways of 0.3.1: says whether the script is stored, and whether this node serves all those "
     "slots. It "
     "needs only the right to that command."},
    {"script|exists", -3, kRead | kManages, kScriptGroup, kNoKeys, exists, "sha1 [sha1 ...]",
     "Says which scripts are stored."},
    {"script|show", 3, kRead | kManages, kScriptGroup, kNoKeys, show, "sha1", "Returns a stored script."},
    {"script|kill", 2, kNoScript, kScriptGroup, kNoKeys, reply_not_busy, "",
     "Replies NOTBUSY: a script is stopped at its time limit instead."},
};

}  // namespace

Family script_commands() { return kScriptCommands; }

}  // namespace quorate::commands
