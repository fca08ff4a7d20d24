#include "commands/lua/engine.h"

#include <fmt/core.h>

#include "commands/lua/conversion.h"
#include "commands/parts.h"

namespace quorate::commands::lua {
namespace {

// What stays at the bottom of the interpreter's stack.
enum StackIndex { kErrorHandler = 1, kEntryPoint, kKept = kEntryPoint };

// Notes where in the script an error arose, while that is still known.
int note_place(lua_State* lua) {
  auto& context = *static_cast<Context*>(lua_touserdata(lua, lua_upvalueindex(1)));
  lua_Debug frame;
  for (int level = 1; lua_getstack(lua, level, &frame) != 0; ++level) {
    lua_getinfo(lua, "Sl", &frame);
    if (frame.currentline < 0) continue;
    context.error_place = fmt::format(", on {:.64}:{}", frame.source, frame.currentline);
    break;
  }
  return 1;
}

struct Erased {
  void (*run)(void* body);
  void* body;
};

int enter(lua_State* lua) {
  const Erased erased = *static_cast<Erased*>(lua_touserdata(lua, 1));
  erased.run(erased.body);
  return 0;
}

void push_strings(lua_State* lua, Args strings) {
  lua_createtable(lua, static_cast<int>(strings.size()), 0);
  int index = 0;
  for (const std::string_view text : strings) {
    push_text(lua, text);
    lua_rawseti(lua, -2, ++index);
  }
}

// Reads a first line such as "#!lua flags=no-writes" into the program, and returns what is wrong with it.
std::optional<std::string> read_shebang(std::string_view& body, Program& program) {
  if (!body.starts_with("#!")) return std::nullopt;
  const std::size_t end = body.find('\n');
  std::string storage;
  std::vector<std::string_view> words;
  if (end == std::string_view::npos) return "ERR Invalid script shebang";
  if (!resp::split_words(body.substr(0, end), storage, words)) return "ERR Invalid engine in script shebang";
  if (words[0] != "#!lua") return fmt::format("ERR Unexpected engine in script shebang: {}", words[0]);
  for (std::string_view word : Args(words).subspan(1)) {
    if (!word.starts_with("flags=")) return fmt::format("ERR Unknown lua shebang option: {}", word);
    for (word.remove_prefix(6); !word.empty();) {
      const std::string_view name = word.substr(0, word.find(','));
      if (flag_named(name) == 0) return fmt::format("ERR Unexpected flag in script shebang: {}", name);
      program.flags |= flag_named(name);
      word.remove_prefix(std::min(word.size(), name.size() + 1));
    }
  }
  program.declares_flags = true;
  body.remove_prefix(end);  // The line break stays, so that line numbers are right.
  return std::nullopt;
}

std::string_view objection(const Call& call, const Program& program, bool read_only) {
  if ((program.flags & kNoCluster) != 0)
    return "ERR Can not run script on cluster, 'no-cluster' flag is set.";
  if (!program.declares_flags || (program.flags & kNoWrites) != 0) return {};
  if (read_only) return "ERR Can not execute a script with write flag using *_ro command.";
  const bool full = (program.flags & kAllowOom) == 0 && !call.executor.parts().current.changed_data &&
                    call.executor.parts().out_of_memory();
  return full ? call.executor.parts().refuse_for_memory() : "";
}

}  // namespace

Engine& Engine::of(const Call& call) {
  Executor::Parts& parts = call.executor.parts();
  if (parts.lua) parts.lua->sandbox_.limit_memory(parts.options.script_memory);
  if (!parts.lua || !parts.lua->reusable()) {
    parts.lua.reset();
    parts.lua = std::make_unique<Engine>(parts.host, parts.options.script_memory);
  }
  return *parts.lua;
}

Engine::Engine(Host& host, std::size_t memory_limit) : sandbox_(host, memory_limit), lua_(sandbox_.state()) {
  open_server_library(sandbox_, context_);
  lua_pushlightuserdata(lua_, &context_);
  lua_pushcclosure(lua_, note_place, 1);
  lua_pushcfunction(lua_, enter);
}

const Program* Engine::find(std::string_view id) const {
  const auto found = programs_.find(id);
  return found == programs_.end() ? nullptr : &found->second;
}

template <typename Body>
std::optional<std::string> Engine::protect(Call& call, Body body) {
  // The scripts of one transaction share one limit.
  Executor::Parts& parts = call.executor.parts();
  context_.call = &call;
  Erased erased{[](void* erased_body) { (*static_cast<Body*>(erased_body))(); }, &body};
  lua_pushvalue(lua_, kEntryPoint);
  lua_pushlightuserdata(lua_, &erased);
  sandbox_.start(parts.current.script_budget, parts.options.script_time);
  parts.current.in_script = true;
  const int status = lua_pcall(lua_, 1, 0, kErrorHandler);
  parts.current.in_script = false;
  sandbox_.finish();
  if (status == 0 && sandbox_.stop() == Sandbox::Stop::kNone) return std::nullopt;
  std::string error = describe_failure(call);
  lua_settop(lua_, kKept);
  return error;
}

std::string Engine::describe_failure(const Call& call) {
  constexpr std::size_t kMaxErrorBytes = 64 << 10;
  const Options& options = call.executor.options();
  if (sandbox_.stop() != Sandbox::Stop::kNone) {
    call.executor.parts().stop_script_at(sandbox_.stop() == Sandbox::Stop::kTime
                                             ? fmt::format("{} ms", to_millis(options.script_time))
                                             : fmt::format("{} bytes of memory", sandbox_.memory_limit()));
    return call.executor.parts().stop_error.text;
  }
  if (lua_istable(lua_, -1) && push_field(lua_, "err", LUA_TSTRING)) {
    return std::string(to_text(lua_, -1).substr(0, kMaxErrorBytes));
  }
  if (lua_isstring(lua_, -1) == 0) return lua_isnil(lua_, -1) ? "ERR nil" : "ERR unknown error";
  return fmt::format("ERR {}", to_text(lua_, -1).substr(0, kMaxErrorBytes));
}

const Program* Engine::compile_script(Call& call, std::string_view sha, std::string_view body) {
  if (const Program* known = find(sha)) return known;
  Program program;
  std::optional<std::string> error = read_shebang(body, program);
  if (!error) {
    error = protect(call, [&] {
      if (load_source(lua_, body, "@user_script") != 0) {
        luaL_error(lua_, "Error compiling script (new function): %s", lua_tostring(lua_, -1));
      }
      program.reference = luaL_ref(lua_, LUA_REGISTRYINDEX);
    });
  }
  if (error) {
    call.fail(*error);
    return nullptr;
  }
  ++compiled_;
  return &(programs_[sha] = program);
}

std::optional<std::vector<Registered>> Engine::load_library(Call& call, std::string_view id_prefix,
                                                            std::string_view code) {
  std::vector<Registered> functions;
  std::string_view stage = "compiling function";
  context_.registered = &functions;
  expose_server_library(sandbox_, context_);
  const auto error = protect(call, [&] {
    if (load_source(lua_, code, "@user_function") != 0) lua_error(lua_);
    stage = "registering functions";
    lua_call(lua_, 0, 0);
  });
  context_.registered = nullptr;
  expose_server_library(sandbox_, context_);
  compiled_ += functions.size();
  if (error) {
    call.fail(fmt::format("ERR Error {}: {}", stage, error->substr(error->starts_with("ERR ") ? 4 : 0)));
    return std::nullopt;
  }
  for (const Registered& function : functions) {
    programs_[std::string(id_prefix) + lower(function.name)] = function.program;
  }
  return functions;
}

void Engine::push_arguments(const Call& call, const Program& program, std::size_t key_count) {
  push_strings(lua_, call.args.subspan(3, key_count));
  push_strings(lua_, call.args.subspan(3 + key_count));
  if (program.is_function) {
    // The last script's arguments may be another user's.
    lua_pushnil(lua_);
    lua_pushnil(lua_);
  }
  sandbox_.set_global("ARGV");
  sandbox_.set_global("KEYS");
}

void Engine::run(Call& call, const Program& program, std::string_view name, std::size_t key_count,
                 bool read_only) {
  if (const std::string_view error = objection(call, program, read_only); !error.empty())
    return call.fail(error);
  Executor::Parts::Current& current = call.executor.parts().current;
  context_.read_only = read_only || (program.flags & kNoWrites) != 0;
  context_.checks_memory = !program.declares_flags;
  context_.protocol = resp::Protocol::kResp2;
  context_.error_place.clear();
  const bool wrote_before = std::exchange(current.wrote, false);

  const std::size_t mark = call.reply.mark();
  const auto error = protect(call, [&] {
    if (call.session.in_multi) sandbox_.check_time(lua_);
    lua_rawgeti(lua_, LUA_REGISTRYINDEX, program.reference);
    push_arguments(call, program, key_count);
    lua_call(lua_, program.is_function ? 2 : 0, 1);
    write_value(lua_, context_.protocol, call.reply);
  });
  if (error) {
    call.reply.rewind(mark);
    call.fail(fmt::format("{} script: {}{}.", *error, name, context_.error_place));
  }
  // Clients retry some errors by themselves, which would repeat the script's writes.
  if (current.wrote && is_refusal(call.reply.since(mark))) {
    const std::string_view line = call.reply.since(mark);
    const std::string text =
        fmt::format("ERR after the script had written: {}", line.substr(1, line.size() - 3));
    call.reply.rewind(mark);
    call.fail(text);
  }
  current.wrote |= wrote_before;
}

}  // namespace quorate::commands::lua
