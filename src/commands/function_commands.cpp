// FCALL and FUNCTION.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <map>

#include "base/codec.h"
#include "commands/digest.h"
#include "commands/families.h"
#include "commands/library_slot.h"
#include "commands/lua/engine.h"
#include "commands/parts.h"

namespace quorate::commands {
namespace {

using Kind = LibrarySlot::Kind;

constexpr std::size_t kShaSize = 40;

struct Function {
  std::string name;
  std::optional<std::string> description;
  std::uint32_t flags = 0;

  QUORATE_FIELDS(name, description, flags)
};

struct Library {
  std::string name;
  std::string code;
  std::vector<Function> functions;

  QUORATE_FIELDS(name, code, functions)
};

std::string lower(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

std::optional<Library> stored_library(const Call& call, std::string_view name) {
  const auto stored = LibrarySlot(call.db).get(Kind::kLibrary, name);
  return stored && stored->size() > kShaSize ? decoded<Library>(stored->substr(kShaSize)) : std::nullopt;
}

std::vector<Library> stored_libraries(const Call& call) {
  std::vector<Library> libraries;
  for (const std::string& name : LibrarySlot(call.db).names(Kind::kLibrary)) {
    if (auto library = stored_library(call, name)) libraries.push_back(std::move(*library));
  }
  return libraries;
}

bool erase_library(const Call& call, std::string_view name) {
  const auto library = stored_library(call, name);
  if (!library) return false;
  LibrarySlot slot(call.db);
  for (const Function& function : library->functions) {
    if (slot.get(Kind::kFunction, lower(function.name)) == name)
      slot.erase(Kind::kFunction, lower(function.name));
  }
  slot.erase(Kind::kLibrary, name);
  return true;
}

void erase_all_libraries(const Call& call) {
  LibrarySlot(call.db).clear(Kind::kFunction);
  LibrarySlot(call.db).clear(Kind::kLibrary);
}

// Reads the name from a first line such as "#!lua name=fares", and returns what is wrong with that line.
std::optional<std::string> read_metadata(std::string_view code, std::string& name) {
  if (!code.starts_with("#!")) return "ERR Missing library metadata";
  std::string storage;
  std::vector<std::string_view> words;
  if (code.find('\n') == std::string_view::npos ||
      !resp::split_words(code.substr(0, code.find('\n')), storage, words)) {
    return "ERR Invalid library metadata";
  }
  for (const std::string_view word : Args(words).subspan(1)) {
    if (!is_word(word.substr(0, 5), "name="))
      return fmt::format("ERR Invalid metadata value given: {}", word);
    if (!name.empty()) return "ERR Invalid metadata value, name argument was given multiple times";
    name = word.substr(5);
  }
  if (words.size() == 1) return "ERR Library name was not given";
  if (!lua::is_library_name(name)) {
    return "ERR Library names can only contain letters, numbers, or underscores(_) and must be at least one "
           "character long";
  }
  if (!is_word(words[0], "#!lua")) return fmt::format("ERR Engine '{}' not found", words[0].substr(2));
  return std::nullopt;
}

// Replies with the error if it fails.
std::optional<Library> compile(Call& call, std::string_view code) {
  Library library{.code = std::string(code)};
  if (const auto error = read_metadata(code, library.name)) {
    call.fail(*error);
    return std::nullopt;
  }
  const auto registered =
      lua::Engine::of(call).load_library(call, sha1_hex(code), code.substr(code.find('\n')));
  if (!registered) return std::nullopt;
  if (registered->empty()) {
    call.fail("ERR No functions registered");
    return std::nullopt;
  }
  for (const lua::Registered& function : *registered) {
    library.functions.push_back({function.name, function.description, function.program.flags});
  }
  return library;
}

enum class Policy { kAppend, kReplace, kFlush };

std::optional<std::string> conflict(const Call& call, const std::vector<Library>& added, Policy policy) {
  std::map<std::string, Library> result;
  if (policy != Policy::kFlush) {
    for (Library& library : stored_libraries(call))
      result[library.name].functions = std::move(library.functions);
  }
  for (const Library& library : added) {
    if (policy != Policy::kReplace && result.contains(library.name)) {
      return fmt::format(fmt::runtime(call.is(1, "load") ? "ERR Library '{}' already exists"
                                                         : "ERR Library {} already exists"),
                         library.name);
    }
    result[library.name].functions = library.functions;
  }
  StringSet taken;
  for (const auto& [name, library] : result) {
    for (const Function& function : library.functions) {
      if (!taken.insert(lower(function.name)).second)
        return fmt::format("ERR Function {} already exists", function.name);
    }
  }
  return std::nullopt;
}

// Stores all of them, or else none and replies with the error.
bool install(const Call& call, const std::vector<Library>& libraries, Policy policy) {
  if (const auto error = conflict(call, libraries, policy)) {
    call.fail(*error);
    return false;
  }
  if (policy == Policy::kFlush) erase_all_libraries(call);
  for (const Library& library : libraries) erase_library(call, library.name);
  LibrarySlot slot(call.db);
  for (const Library& library : libraries) {
    slot.set(Kind::kLibrary, library.name, sha1_hex(library.code) + encoded(library));
    for (const Function& function : library.functions)
      slot.set(Kind::kFunction, lower(function.name), library.name);
  }
  return true;
}

void load(Call& call) {
  for (std::size_t i = 2; i + 1 < call.size(); ++i) {
    if (!call.is(i, "replace"))
      return call.fail(fmt::format("ERR Unknown option given: {}", call[i].substr(0, 128)));
  }
  const auto library = compile(call, call.args.back());
  if (library && install(call, {*library}, call.size() > 3 ? Policy::kReplace : Policy::kAppend)) {
    call.reply.bulk(library->name);
  }
}

// Compiled functions are known by the hash of their library's code, so one that replication or a slot move
// has replaced is never found again.
void fcall(Call& call) {
  const LibrarySlot slot(call.db);
  const std::string name = lower(call[1].substr(0, 1024));
  const auto library_name = slot.get(Kind::kFunction, name);
  const auto stored = library_name ? slot.get(Kind::kLibrary, *library_name) : std::nullopt;
  const std::string id = std::string(stored.value_or("").substr(0, kShaSize)) + name;
  bool& refused = call.executor.parts().current.refused;
  refused = true;
  if (stored && lua::Engine::of(call).find(id) == nullptr) {
    const auto library = stored_library(call, *library_name);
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
  erase_library(call, call[2]) ? call.reply.ok() : call.fail("ERR Library not found");
}

void flush(Call& call) {
  if (call.size() > 3)
    return call.fail("ERR unknown subcommand or wrong number of arguments for 'flush'. Try FUNCTION HELP.");
  if (!has_flush_options(call)) return call.fail("ERR FUNCTION FLUSH only supports SYNC|ASYNC option");
  erase_all_libraries(call);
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

void restore(Call& call) {
  if (call.size() > 4)
    return call.fail("ERR unknown subcommand or wrong number of arguments for 'restore'. Try FUNCTION HELP.");
  Policy policy = Policy::kAppend;
  if (call.size() == 4 && !call.is(3, "append")) {
    if (!call.is(3, "replace") && !call.is(3, "flush")) {
      return call.fail("ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.");
    }
    policy = call.is(3, "flush") ? Policy::kFlush : Policy::kReplace;
  }
  const std::string_view payload = call[2].substr(std::min(kShaSize, call[2].size()));
  const auto codes =
      call[2].starts_with(sha1_hex(payload)) ? decoded<std::vector<std::string_view>>(payload) : std::nullopt;
  if (!codes) return call.fail("ERR DUMP payload version or checksum are wrong");
  std::vector<Library> libraries;
  for (const std::string_view code : *codes) {
    auto library = compile(call, code);
    if (!library) return;
    libraries.push_back(std::move(*library));
  }
  if (install(call, libraries, policy)) call.reply.ok();
}

constexpr std::uint32_t kChanges = kWrite | kNoScript;
constexpr std::uint32_t kShows = kRead | kNoScript | kOnReplicas;
constexpr Group kGroup = Group::kScripting;
constexpr Command kCommands[] = {
    {"fcall",
     -3,
     kWrite | kNoScript | kRunsOthers,
     kGroup,
     {.count_at = 2},
     fcall,
     "function numkeys [key ...] [argument ...]",
     "Runs a function, whose writes form one entry."},
    {"fcall_ro",
     -3,
     kRead | kNoScript | kRunsOthers,
     kGroup,
     {.count_at = 2},
     fcall,
     "function numkeys [key ...] [argument ...]",
     "Runs a function that has the no-writes flag."},
    {"function|load", -3, kChanges | kGrows, kGroup, kNoKeys, load, "[REPLACE] code",
     "Stores a library of functions on every copy of this shard."},
    {"function|delete", 3, kChanges, kGroup, kNoKeys, erase, "library", "Removes a library."},
    {"function|flush", -2, kChanges, kGroup, kNoKeys, flush, "[ASYNC | SYNC]",
     "Removes this shard's libraries."},
    {"function|restore", -3, kChanges | kGrows, kGroup, kNoKeys, restore, "dump [FLUSH | APPEND | REPLACE]",
     "Stores the libraries of a dump."},
    {"function|list", -2, kShows, kGroup, kNoKeys, list, "[LIBRARYNAME pattern] [WITHCODE]",
     "Describes the libraries."},
    {"function|stats", 2, kShows, kGroup, kNoKeys, stats, "", "Counts the libraries and functions."},
    {"function|dump", 2, kShows, kGroup, kNoKeys, dump, "", "Returns all libraries, for FUNCTION RESTORE."},
    {"function|kill", 2, kNoScript, kGroup, kNoKeys, reply_not_busy, "",
     "Replies NOTBUSY: a function is stopped at its time limit instead."},
};

}  // namespace

Family function_commands() { return kCommands; }

}  // namespace quorate::commands
