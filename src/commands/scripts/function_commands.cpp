// FCALL and FUNCTION.
#include <fmt/core.h>

#include <algorithm>

#include "base/codec.h"
#include "commands/expectation.h"
#include "commands/families.h"
#include "commands/keys/digest.h"
#include "commands/lua/engine.h"
#include "commands/parts.h"
#include "commands/scripts/function_libraries.h"
#include "commands/scripts/library_slot.h"
#include "rdb/payload.h"

namespace quorate::commands {
namespace {

using namespace functions;  // NOLINT(google-build-using-namespace)
using Kind = LibrarySlot::Kind;

std::uint64_t digest_of_change(const Call& call) {
  return FunctionChange::digest_of(call.command, call.args);
}

void note_change(const Call& call) {
  call.executor.parts().last_function_change = {digest_of_change(call), call.executor.parts().now};
}

// A client that a later primary has sent for the map brings this shard's latest change again. An error for
// that would stop it before it reaches the other shards.
bool is_starting_over(const Call& call) {
  const Executor::Parts& parts = call.executor.parts();
  return parts.last_function_change.is_recent(digest_of_change(call), parts.now) &&
         parts.host.may_start_over(call.session);
}

bool install_once(const Call& call, const std::vector<Library>& libraries, Policy policy) {
  const auto is_stored = [&](const Library& library) {
    const auto stored = stored_library(call, library.name);
    return stored && stored->code == library.code;
  };
  const bool done =
      policy == Policy::kAppend && is_starting_over(call) && std::ranges::all_of(libraries, is_stored);
  if (!install(call, libraries, done ? Policy::kReplace : policy)) return false;
  note_change(call);
  return true;
}

void load(Call& call) {
  if (!require_own_shard(call)) return;
  for (std::size_t i = 2; i + 1 < call.size(); ++i) {
    if (!call.is(i, "replace"))
      return call.fail(fmt::format("ERR Unknown option given: {}", call[i].substr(0, 128)));
  }
  const auto library = compile(call, call.args.back());
  if (library && install_once(call, {*library}, call.size() > 3 ? Policy::kReplace : Policy::kAppend)) {
    call.reply.bulk(library->name);
  }
}

// Compiled functions are known by the hash of their library's code, so one that replication or a slot move
// has replaced is never found again.
void fcall(Call& call) {
  const LibrarySlot slot(call.db);
  const std::string name = lower(call[1].substr(0, 1024));
  std::string other_name, other_library;
  const auto library_name = slot.get_for(call.slot, Kind::kFunction, name, other_name);
  const auto stored =
      library_name ? slot.get_for(call.slot, Kind::kLibrary, *library_name, other_library) : std::nullopt;
  const std::string id = std::string(stored.value_or("").substr(0, kShaSize)) + name;
  bool& refused = call.executor.parts().current.refused;
  refused = true;
  if (stored && lua::Engine::of(call).find(id) == nullptr) {
    const auto library = library_from(*stored);
    if (library && !compile(call, library->code)) return;
  }
  lua::Engine* engine = call.executor.parts().lua.get();
  const lua::Program* program = stored ? engine->find(id) : nullptr;
  if (program == nullptr) return call.fail("ERR Function not found");
  refused = false;
  if (const auto key_count = read_key_count(call))
    engine->run(call, *program, call[1], *key_count, call.command.has(kRead));
}

void erase(Call& call) {
  if (!require_own_shard(call)) return;
  if (!erase_library(call, call[2]) && !is_starting_over(call)) return call.fail("ERR Library not found");
  note_change(call);
  call.reply.ok();
}

void flush(Call& call) {
  if (!require_own_shard(call)) return;
  if (call.size() > 3)
    return call.fail("ERR unknown subcommand or wrong number of arguments for 'flush'. Try FUNCTION HELP.");
  if (!has_flush_options(call)) return call.fail("ERR FUNCTION FLUSH only supports SYNC|ASYNC option");
  erase_all_libraries(call);
  Host& host = call.executor.host();
  host.record(call.session, Host::Deed::kFlush,
              fmt::format("ran function flush on shard {}", host.shard().value));
  call.reply.ok();
}

void write_function(resp::Writer& reply, const Function& function) {
  reply.map(3);
  reply.bulk("name");
  reply.bulk(function.name);
  reply.bulk("description");
  reply.bulk_or_null(function.description);
  reply.bulk("flags");
  const std::size_t mark = reply.mark();
  std::size_t count = 0;
  for (const std::string_view name : lua::kFlagNames) {
    if ((function.flags & lua::flag_named(name)) == 0) continue;
    reply.simple(name);
    ++count;
  }
  reply.set_at(mark, count);
}

void list(Call& call) {
  bool with_code = false;
  std::optional<std::string_view> pattern;
  for (std::size_t i = 2; i < call.size(); ++i) {
    if (!with_code && call.is(i, "withcode")) {
      with_code = true;
    } else if (!pattern && call.is(i, "libraryname")) {
      if (++i == call.size()) return call.fail("ERR library name argument was not given");
      pattern = call[i];
      if (is_costly_glob(*pattern, true)) return call.fail(kCostlyGlob);
    } else {
      return call.fail(fmt::format("ERR Unknown argument {}", call[i].substr(0, 128)));
    }
  }
  std::vector<Library> libraries = stored_libraries(call);
  std::erase_if(libraries,
                [&](const Library& library) { return pattern && !glob_match(*pattern, library.name, true); });
  resp::Writer& reply = call.reply;
  reply.array(libraries.size());
  for (const Library& library : libraries) {
    reply.map(with_code ? 4 : 3);
    for (const char* text : {"library_name", library.name.c_str(), "engine", "LUA", "functions"})
      reply.bulk(text);
    reply.array(library.functions.size());
    for (const Function& function : library.functions) write_function(reply, function);
    if (!with_code) continue;
    reply.bulk("library_code");
    reply.bulk(library.code);
  }
}

void stats(Call& call) {
  resp::Writer& reply = call.reply;
  reply.map(2);
  reply.bulk("running_script");
  reply.null();
  reply.bulk("engines");
  reply.map(1);
  reply.bulk("LUA");
  reply.map(2);
  for (const auto& [name, kind] :
       {std::pair{"libraries_count", Kind::kLibrary}, {"functions_count", Kind::kFunction}}) {
    reply.bulk(name);
    reply.integer(static_cast<std::int64_t>(LibrarySlot(call.db).names(kind).size()));
  }
}

// A dump is a checksum and then the libraries' code.
void dump(Call& call) {
  std::vector<std::string> codes;
  for (Library& library : stored_libraries(call)) codes.push_back(std::move(library.code));
  const std::string payload = encoded(codes);
  call.reply.bulk(sha1_hex(payload) + payload);
}

// Of a dump from here or from Redis, whose strings are then kept in `theirs`.
std::optional<std::vector<std::string_view>> codes_in(std::string_view dump, rdb::Value& theirs) {
  const std::string_view payload = dump.substr(std::min(kShaSize, dump.size()));
  if (dump.starts_with(sha1_hex(payload))) return decoded<std::vector<std::string_view>>(payload);
  if (!rdb::version_of(dump)) return std::nullopt;
  try {
    return (theirs = rdb::read_libraries(dump)).strings;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void restore(Call& call) {
  if (!require_own_shard(call)) return;
  if (call.size() > 4)
    return call.fail("ERR unknown subcommand or wrong number of arguments for 'restore'. Try FUNCTION HELP.");
  Policy policy = Policy::kAppend;
  if (call.size() == 4 && !call.is(3, "append")) {
    if (!call.is(3, "replace") && !call.is(3, "flush")) {
      return call.fail("ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.");
    }
    policy = call.is(3, "flush") ? Policy::kFlush : Policy::kReplace;
  }
  rdb::Value theirs;
  const auto codes = codes_in(call[2], theirs);
  if (!codes) return call.fail("ERR DUMP payload version or checksum are wrong");
  std::vector<Library> libraries;
  for (const std::string_view code : *codes) {
    auto library = compile(call, code);
    if (!library) return;
    libraries.push_back(std::move(*library));
  }
  if (install_once(call, libraries, policy)) call.reply.ok();
}

constexpr Flags kChanges = kWrite | kNoScript | kForEveryShard;
constexpr Flags kShows = kRead | kNoScript | kOnReplicas;
constexpr Group kFunctionGroup = Group::kScripting;
constexpr Command kFunctionCommands[] = {
    {"fcall",
     -3,
     kWrite | kNoScript | kRunsOthers | kUndoable | kCallsFunction,
     kFunctionGroup,
     {.count_at = 2},
     fcall,
     "function numkeys [key ...] [argument ...]",
     "Runs a function, whose writes form one entry."},
    {"fcall_ro",
     -3,
     kRead | kNoScript | kRunsOthers | kCallsFunction,
     kFunctionGroup,
     {.count_at = 2},
     fcall,
     "function numkeys [key ...] [argument ...]",
     "Runs a function that has the no-writes flag."},
    {"function|load", -3, kChanges | kGrows, kFunctionGroup, kNoKeys, load, "[REPLACE] code",
     "Stores a library of functions on every copy of this shard."},
    {"function|delete", 3, kChanges, kFunctionGroup, kNoKeys, erase, "library", "Removes a library."},
    {"function|flush", -2, kChanges, kFunctionGroup, kNoKeys, flush, "[ASYNC | SYNC]",
     "Removes this shard's libraries."},
    {"function|restore", -3, kChanges | kGrows, kFunctionGroup, kNoKeys, restore,
     "dump [FLUSH | APPEND | REPLACE]", "Stores the libraries of a dump."},
    {"function|list", -2, kShows, kFunctionGroup, kNoKeys, list, "[LIBRARYNAME pattern] [WITHCODE]",
     "Describes the libraries."},
    {"function|stats", 2, kShows, kFunctionGroup, kNoKeys, stats, "", "Counts the libraries and functions."},
    {"function|dump", 2, kShows, kFunctionGroup, kNoKeys, dump, "",
     "Returns all libraries, for FUNCTION RESTORE."},
    {"function|kill", 2, kNoScript, kFunctionGroup, kNoKeys, reply_not_busy, "",
     "Replies NOTBUSY: a function is stopped at its time limit instead."},
};

}  // namespace

Family function_commands() { return kFunctionCommands; }

}  // namespace quorate::commands
