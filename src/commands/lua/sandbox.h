// A Lua interpreter whose scripts can reach nothing outside it, can leave nothing behind for later scripts,
// and are stopped when they take too much time or memory.
#pragma once

#include <lua5.1/lua.hpp>
#include <string_view>

#include "commands/host.h"
#include "commands/lua/time_budget.h"

namespace quorate::commands::lua {

class Sandbox {
 public:
  enum class Stop { kNone, kTime, kMemory, kByServer };

  Sandbox(Host& host, std::size_t memory_limit);
  Sandbox(const Sandbox&) = delete;
  ~Sandbox();

  static Sandbox& of(lua_State* lua) {
    void* sandbox = nullptr;
    lua_getallocf(lua, &sandbox);
    return *static_cast<Sandbox*>(sandbox);
  }
  lua_State* state() const { return lua_; }

  // The limits apply between these two calls, so Lua must then be entered only through lua_pcall.
  void start(TimeBudget& budget, Duration limit);
  void finish() { limited_ = false; }
  // Once stopped, a script cannot go on, whatever it catches, and the sandbox is of no further use.
  Stop stop() const { return stop_; }
  void halt() { stop_ = stop_ == Stop::kNone ? Stop::kByServer : stop_; }
  // Marks it for replacement after this script, which has changed something that the next would see.
  void spoil() { spoiled_ = true; }
  void limit_memory(std::size_t bytes) {
    memory_limit_ = bytes;
    collect_at_ = std::min(collect_at_, bytes / 4 * 3);
  }
  // For a script that runs. It may be called at each command, so it hastens no collection that can wait.
  void move_limit(std::size_t bytes) {
    if (bytes < collect_at_ && collect_at_ <= memory_limit_) collect_at_ = bytes / 4 * 3;
    memory_limit_ = bytes;
  }
  std::size_t memory_limit() const { return memory_limit_; }
  bool reusable() const;
  std::size_t used_bytes() const { return used_; }

  // For library functions, whose loops Lua cannot interrupt. Each raises an error if the script must stop.
  void spend(lua_State* lua, std::size_t steps) {
    if ((steps_ += steps) >= kStepsPerCheck) check_time(lua);
  }
  void check_time(lua_State* lua);
  void check_running(lua_State* lua);
  void check_room(lua_State* lua, std::size_t bytes);
  // For code that would leak if an allocation failed, once check_room has passed. Returns the old setting.
  bool set_limited(bool limited) { return std::exchange(limited_, limited); }
  // Calls one of Lua's two functions that resume a coroutine with the arguments on the stack.
  int resume(lua_State* lua, lua_State* coroutine, lua_CFunction original);

  // Pops a value into a global, which scripts can read but not assign.
  void set_global(const char* name);
  // Replaces the table on top of the stack with a read-only view of it.
  void freeze();
  void push_globals() const { lua_rawgeti(lua_, LUA_REGISTRYINDEX, globals_); }
  // Makes a missing field of the table on top of the stack an error.
  void forbid_missing_fields();
  static bool is_frozen(lua_State* lua, int index);

 private:
  static constexpr std::size_t kStepsPerCheck = 100'000;
  static constexpr int kInstructionsPerCheck = 100;

  static void on_instructions(lua_State* lua, lua_Debug* where);
  static void* allocate(void* self, void* block, std::size_t old_size, std::size_t new_size);
  bool may_grow(std::size_t bytes);
  void note_time();
  void note_new_block(std::size_t bytes);
  void collect(lua_State* lua);
  void set_hook();

  Host& host_;
  std::size_t memory_limit_;
  std::size_t used_ = 0;
  std::size_t collect_at_ = memory_limit_ / 2;
  std::size_t steps_ = 0;
  int instructions_per_check_ = kInstructionsPerCheck;
  TimeBudget* budget_ = nullptr;
  Duration time_limit_{};
  Stop stop_ = Stop::kNone;
  bool limited_ = false;
  bool spoiled_ = false;
  lua_State* running_ = nullptr;  // The main thread or a coroutine.
  lua_State* lua_;
  int globals_ = LUA_NOREF;  // The real table. Scripts run in a read-only view of it.
};

inline std::string_view to_text(lua_State* lua, int index) {
  std::size_t size = 0;
  const char* text = lua_tolstring(lua, index, &size);
  return {text, size};
}

inline std::string_view check_text(lua_State* lua, int index) {
  std::size_t size = 0;
  const char* text = luaL_checklstring(lua, index, &size);
  return {text, size};
}

inline void push_text(lua_State* lua, std::string_view text) {
  lua_pushlstring(lua, text.empty() ? "" : text.data(), text.size());
}

// Compiles source text, never bytecode, which could escape the sandbox. Like luaL_loadbuffer otherwise.
int load_source(lua_State* lua, std::string_view source, const char* chunk_name);

}  // namespace quorate::commands::lua
