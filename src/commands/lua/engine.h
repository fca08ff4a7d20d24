// Compiles and runs scripts and functions. It is only a cache: their source lives in the keyspace's library
// slot, so the whole engine can be thrown away between any two commands.
#pragma once

#include <map>
#include <string>

#include <optional>
#include <string>
#include <vector>

#include "commands/call.h"
#include "commands/lua/sandbox.h"
#include "commands/lua/server_library.h"
#include "commands/string_map.h"

namespace quorate::commands::lua {

class Engine {
 public:
  // The executor's engine, made on first use, and afresh if the last script left it unfit.
  static Engine& of(const Call& call);

  Engine(Host& host, std::size_t memory_limit);

  const Program* find(std::string_view id) const;
  // Each of these two replies with the error if it fails.
  const Program* compile_script(Call& call, std::string_view sha, std::string_view body);
  // Runs a library's code, after which find() knows each function by `id_prefix` and its lower-case name.
  std::optional<std::vector<Registered>> load_library(Call& call, std::string_view id_prefix,
                                                      std::string_view code);

  // Runs the program for a request of the form COMMAND name numkeys key... argument..., and replies.
  void run(Call& call, const Program& program, std::string_view name, std::size_t key_count, bool read_only);

  bool reusable() const { return sandbox_.reusable() && compiled_ <= kMaxCompiled; }
  std::size_t used_bytes() const { return sandbox_.used_bytes(); }
  std::size_t reply_bytes() const { return context_.reply.size(); }  // Of a command that a script calls.

 private:
  static constexpr std::size_t kMaxCompiled = 8192;

  // Runs body() within the limits. Returns the error that ended it, without the place.
  template <typename Body>
  std::optional<std::string> protect(Call& call, Body body);
  std::string describe_failure(const Call& call);
  void push_arguments(const Call& call, const Program& program, std::size_t key_count);

  Sandbox sandbox_;
  lua_State* lua_;
  Context context_;
  StringMap<Program> programs_;
  std::size_t compiled_ = 0;
};

}  // namespace quorate::commands::lua
