#include "commands/lua/sandbox.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "commands/lua/interning.h"
#include "commands/lua/libraries.h"
#include "commands/lua/source_reader.h"

namespace quorate::commands::lua {
namespace {

// Its address is the key that marks the metatable of a read-only view. No script can make such a key.
char frozen_mark;

// Lua would exit without a word.
int on_unhandled_error(lua_State* /*lua*/) { check_failed("a Lua error has a handler", __FILE__, __LINE__); }

int refuse_assignment(lua_State* lua) { return luaL_error(lua, "Attempt to modify a readonly table"); }

int refuse_missing_field(lua_State* lua) {
  return luaL_error(lua, "Script attempted to access nonexistent global variable '%s'",
                    lua_isstring(lua, 2) != 0 ? lua_tostring(lua, 2) : "?");
}

}  // namespace

Sandbox::Sandbox(Host& host, std::size_t memory_limit)
    : host_(host), memory_limit_(memory_limit), lua_(lua_newstate(allocate, this)) {
  QUORATE_CHECK(lua_ != nullptr);
  lua_atpanic(lua_, on_unhandled_error);
  check_interning(lua_);
  // Lua makes these strings for a coroutine while it has no error handler. They take no memory if they exist.
  for (const char* error :
       {"cannot resume non-suspended coroutine", "C stack overflow", "error in error handling"}) {
    lua_pushstring(lua_, error);
    luaL_ref(lua_, LUA_REGISTRYINDEX);
  }
  lua_newtable(lua_);
  forbid_missing_fields();
  globals_ = luaL_ref(lua_, LUA_REGISTRYINDEX);

  open_standard_libraries(*this);
  for (const auto& [name, push] : {std::pair{"cjson", &push_cjson}, std::pair{"cmsgpack", &push_cmsgpack},
                                   std::pair{"struct", &push_struct}}) {
    push(lua_);
    freeze();
    set_global(name);
  }

  push_globals();
  freeze();
  lua_pushvalue(lua_, -1);
  set_global("_G");
  lua_replace(lua_, LUA_GLOBALSINDEX);
  running_ = lua_;
  set_hook();
}

Sandbox::~Sandbox() {
  running_ = nullptr;
  lua_close(lua_);
}

void Sandbox::start(TimeBudget& budget, Duration limit) {
  budget.start(host_);
  budget_ = &budget;
  time_limit_ = limit;
  limited_ = true;
}

bool Sandbox::reusable() const {
  return stop_ == Stop::kNone && !spoiled_ && used_ <= memory_limit_ / 2 &&
         instructions_per_check_ >= kInstructionsPerCheck / 4;
}

// Lua cannot collect garbage within an allocation, so that is done before the next instruction.
void Sandbox::set_hook() {
  const bool urgent = stop_ != Stop::kNone || used_ > collect_at_;
  lua_sethook(running_, on_instructions, LUA_MASKCOUNT, urgent ? 1 : instructions_per_check_);
}

void Sandbox::on_instructions(lua_State* lua, lua_Debug* /*where*/) {
  Sandbox& sandbox = of(lua);
  sandbox.check_time(lua);
  if (sandbox.used_ > sandbox.collect_at_) sandbox.collect(lua);
  sandbox.set_hook();
}

// Garbage may take half of the room that is left.
void Sandbox::collect(lua_State* lua) {
  constexpr int kLargestFrame = 256;
  const bool limited = set_limited(false);
  // Within a hook the running function's frame can look smaller than it is, and Lua would shrink the stack to
  // fit.
  lua_checkstack(lua, kLargestFrame);
  lua_gc(lua, LUA_GCCOLLECT, 0);
  set_limited(limited);
  collect_at_ = used_ + std::max((memory_limit_ - std::min(used_, memory_limit_)) / 2, memory_limit_ / 64);
}

// It may be a string, which a single instruction can compare or scan from end to end.
void Sandbox::note_new_block(std::size_t bytes) {
  constexpr std::size_t kScannedPerCheck = 64 << 20;
  constexpr int kFewest = 3;
  if (bytes * instructions_per_check_ <= kScannedPerCheck) return;
  instructions_per_check_ = std::max(static_cast<int>(kScannedPerCheck / bytes), kFewest);
  set_hook();
}

// Lua grows the coroutine's stack for the arguments before it has an error handler, so that must not fail.
int Sandbox::resume(lua_State* lua, lua_State* coroutine, lua_CFunction original) {
  const bool limited = set_limited(false);
  const bool fits = lua_checkstack(coroutine, lua_gettop(lua)) != 0;
  set_limited(limited);
  if (!fits) return luaL_error(lua, "too many arguments to resume");
  const absl::Cleanup come_back = [&] {
    running_ = lua;
    set_hook();
  };
  check_room(lua, 0);
  check_time(lua);  // Setting a hook starts its count again, so it may never run.
  running_ = coroutine;
  set_hook();
  return original(lua);
}

void Sandbox::note_time() {
  steps_ = 0;
  if (stop_ == Stop::kNone && budget_->exceeds(time_limit_, host_)) stop_ = Stop::kTime;
}

void Sandbox::check_time(lua_State* lua) {
  note_time();
  check_running(lua);
}

void Sandbox::check_room(lua_State* lua, std::size_t bytes) {
  if (stop_ == Stop::kNone && bytes <= memory_limit_ && used_ + bytes > memory_limit_) collect(lua);
  may_grow(bytes);
  check_running(lua);
}

void Sandbox::check_running(lua_State* lua) {
  if (stop_ == Stop::kNone) return;
  // Every later instruction fails too, so pcall gets a script nowhere. The error is a failed allocation,
  // because any other kind would run an xpcall handler inside the hook, where nothing can interrupt it.
  lua_sethook(lua, on_instructions, LUA_MASKCOUNT, 1);
  limited_ = true;
  lua_newuserdata(lua, 1);
}

bool Sandbox::may_grow(std::size_t bytes) {
  if (stop_ == Stop::kNone && (bytes > memory_limit_ || used_ + bytes > memory_limit_)) stop_ = Stop::kMemory;
  if ((steps_ += bytes) >= kStepsPerCheck) note_time();
  return stop_ == Stop::kNone;
}

void* Sandbox::allocate(void* self, void* block, std::size_t old_size, std::size_t new_size) {
  auto& sandbox = *static_cast<Sandbox*>(self);
  if (new_size > old_size && sandbox.limited_ && !sandbox.may_grow(new_size - old_size)) return nullptr;
  sandbox.used_ += new_size - old_size;
  if (new_size > old_size && sandbox.running_ != nullptr) {
    if (block == nullptr) sandbox.note_new_block(new_size);
    if (sandbox.used_ > sandbox.collect_at_) sandbox.set_hook();
  }
  if (new_size != 0) return block == nullptr ? std::malloc(new_size) : std::realloc(block, new_size);
  std::free(block);
  return nullptr;
}

void Sandbox::set_global(const char* name) {
  push_globals();
  lua_insert(lua_, -2);
  lua_setfield(lua_, -2, name);
  lua_pop(lua_, 1);
}

void Sandbox::freeze() {
  lua_newtable(lua_);
  lua_newtable(lua_);
  lua_pushvalue(lua_, -3);
  lua_setfield(lua_, -2, "__index");
  lua_pushcfunction(lua_, refuse_assignment);
  lua_setfield(lua_, -2, "__newindex");
  lua_pushlightuserdata(lua_, &frozen_mark);
  lua_pushboolean(lua_, 1);
  lua_rawset(lua_, -3);
  // What getmetatable returns in place of the real one: the view itself, which is just as read-only.
  lua_pushvalue(lua_, -2);
  lua_setfield(lua_, -2, "__metatable");
  lua_setmetatable(lua_, -2);
  lua_replace(lua_, -2);
}

void Sandbox::forbid_missing_fields() {
  lua_newtable(lua_);
  lua_pushcfunction(lua_, refuse_missing_field);
  lua_setfield(lua_, -2, "__index");
  lua_setmetatable(lua_, -2);
}

bool Sandbox::is_frozen(lua_State* lua, int index) {
  if (lua_getmetatable(lua, index) == 0) return false;
  lua_pushlightuserdata(lua, &frozen_mark);
  lua_rawget(lua, -2);
  const bool marked = lua_toboolean(lua, -1) != 0;
  lua_pop(lua, 2);
  return marked;
}

int load_source(lua_State* lua, std::string_view source, const char* chunk_name) {
  const lua_Reader read = [](lua_State*, void* reader, std::size_t* size) {
    const std::string_view piece = static_cast<SourceReader*>(reader)->next();
    *size = piece.size();
    return piece.data();
  };
  SourceReader reader(source);
  if (!source.starts_with(LUA_SIGNATURE[0])) return lua_load(lua, read, &reader, chunk_name);
  lua_pushliteral(lua, "bytecode is not accepted");
  return LUA_ERRSYNTAX;
}

}  // namespace quorate::commands::lua
