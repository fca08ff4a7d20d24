// Libraries of functions: compiling them, and keeping them in the library slot.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "commands/call.h"

namespace quorate::commands::functions {

// A stored library begins with the hash of its code, in hexadecimal.
inline constexpr std::size_t kShaSize = 40;

struct Function {
  std::string name;
  std::optional<std::string> description;
  std::uint32_t flags = 0;

  QUORATE_FIXED_FIELDS(name, description, flags)
};

struct Library {
  std::string name;
  std::string code;
  std::vector<Function> functions;

  QUORATE_FIXED_FIELDS(name, code, functions)
};

// What becomes of the libraries that are stored already.
enum class Policy { kAppend, kReplace, kFlush };

std::optional<Library> library_from(std::string_view stored);
std::optional<Library> stored_library(const Call& call, std::string_view name);
std::vector<Library> stored_libraries(const Call& call);
bool erase_library(const Call& call, std::string_view name);
void erase_all_libraries(const Call& call);

// Replies with the error if it fails.
std::optional<Library> compile(Call& call, std::string_view code);
// Stores all of them, or else none and replies with the error.
bool install(const Call& call, const std::vector<Library>& libraries, Policy policy);

}  // namespace quorate::commands::functions
