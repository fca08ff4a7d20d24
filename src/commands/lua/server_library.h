// The table that scripts know as `redis` and as `server`.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "commands/call.h"
#include "commands/lua/sandbox.h"

namespace quorate::commands::lua {

// Stored with functions, so the numbers are a file format. In the order of kFlagNames.
enum ScriptFlag : std::uint32_t {
  kNoWrites = 1,
  kAllowOom = 2,
  kAllowStale = 4,
  kNoCluster = 8,
  kCrossSlotKeys = 16
};
inline constexpr std::array<std::string_view, 5> kFlagNames = {"no-writes", "allow-oom", "allow-stale",
                                                               "no-cluster", "allow-cross-slot-keys"};
std::uint32_t flag_named(std::string_view name);  // Zero if there is none.
// Whether a library or a function may have this name.
bool is_library_name(std::string_view name);

// A compiled script or function.
struct Program {
  int reference = LUA_NOREF;  // In the registry.
  std::uint32_t flags = 0;
  bool declares_flags = false;  // It is then refused up front at the memory limit, not at its first write.
  bool is_function = false;
};

struct Registered {
  std::string name;
  std::optional<std::string> description;
  Program program;
};

// What the library's functions know about the script that calls them.
struct Context {
  Call* call = nullptr;
  bool read_only = false;
  bool checks_memory = false;
  resp::Protocol protocol = resp::Protocol::kResp2;
  std::vector<Registered>* registered = nullptr;  // Set while a library's code runs.
  std::string error_place;

  int running_table = LUA_NOREF;
  int loading_table = LUA_NOREF;
  std::vector<std::string_view> args;  // These two are reused from one command to the next.
  resp::Buffer reply;
};

// `context` must outlive the sandbox's use.
void open_server_library(Sandbox& sandbox, Context& context);
// Points the two globals at the functions that suit `context.registered`.
void expose_server_library(Sandbox& sandbox, const Context& context);

// For the table's own functions.
Context& context_of(lua_State* lua);
int raise(lua_State* lua, std::string_view why);
int register_function(lua_State* lua);

}  // namespace quorate::commands::lua
