#include "commands/scripts/function_libraries.h"

#include <fmt/core.h>

#include <map>

#include "commands/keys/digest.h"
#include "commands/lua/engine.h"
#include "commands/scripts/library_slot.h"

namespace quorate::commands::functions {
namespace {

using Kind = LibrarySlot::Kind;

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

}  // namespace

std::optional<Library> library_from(std::string_view stored) {
  return stored.size() > kShaSize ? decoded<Library>(stored.substr(kShaSize)) : std::nullopt;
}

std::optional<Library> stored_library(const Call& call, std::string_view name) {
  const auto stored = LibrarySlot(call.db).get(Kind::kLibrary, name);
  return stored ? library_from(*stored) : std::nullopt;
}

std::vector<Library> stored_libraries(const Call& call) {
  std::vector<Library> libraries;
  for (const std::string& name : LibrarySlot(call.db).names(Kind::kLibrary)) {
    if (auto library = stored_library(call, name)) libraries.push_back(std::move(*library));
  }
  return libraries;
}

bool erase_library(const Call& call, std::string_view name) {
  if (!stored_library(call, name)) return false;
  LibrarySlot slot(call.db);
  // A variant of the library may have functions that its latest code lacks.
  for (const std::string& function : slot.names(Kind::kFunction)) {
    if (slot.get(Kind::kFunction, function) == name) slot.erase(Kind::kFunction, function);
  }
  slot.erase(Kind::kLibrary, name);
  slot.set(Kind::kDeleted, name, "");
  return true;
}

void erase_all_libraries(const Call& call) {
  for (const std::string& name : LibrarySlot(call.db).names(Kind::kLibrary))
    LibrarySlot(call.db).set(Kind::kDeleted, name, "");
  LibrarySlot(call.db).clear(Kind::kFunction);
  LibrarySlot(call.db).clear(Kind::kLibrary);
}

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

bool install(const Call& call, const std::vector<Library>& libraries, Policy policy) {
  if (const auto error = conflict(call, libraries, policy)) {
    call.fail(*error);
    return false;
  }
  if (policy == Policy::kFlush) erase_all_libraries(call);
  for (const Library& library : libraries) erase_library(call, library.name);
  LibrarySlot slot(call.db);
  for (const Library& library : libraries) {
    slot.erase(Kind::kDeleted, library.name);
    slot.set(Kind::kLibrary, library.name, sha1_hex(library.code) + encoded(library));
    for (const Function& function : library.functions)
      slot.set(Kind::kFunction, lower(function.name), library.name);
  }
  return true;
}

}  // namespace quorate::commands::functions
