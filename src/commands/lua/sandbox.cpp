#include "commands/lua/sandbox.h"

#include <cstdlib>

#include "base/check.h"
#include "commands/lua/libraries.h"

namespace quorate::commands::lua {
namespace {

// Few, because one instruction can compare or scan strings of many megabytes.
constexpr int kInstructionsPerCheck = 100;
constexpr const char* kFrozenMark = "__frozen";

void on_instructions(lua_State* lua, lua_Debug* /*where*/) { Sandbox::of(lua).check_time(lua); }

int refuse_assignment(lua_State* lua) { return luaL_error(lua, "Attempt to modify a readonly table"); }

int refuse_missing_field(lua_State* lua) {
  return luaL_error(lua, "Script attempted to access nonexistent global variable '%s'",
                    lua_isstring(lua, 2) != 0 ? lua_tostring(lua, 2) : "?");
}

}  // namespace

Sandbox::Sandbox(Host& host, std::size_t memory_limit)
    : host_(host), memory_limit_(memory_limit), lua_(lua_newstate(allocate, this)) {
  QUORATE_CHECK(lua_ != nullptr);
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
  lua_sethook(lua_, on_instructions, LUA_MASKCOUNT, kInstructionsPerCheck);
}

Sandbox::~Sandbox() { lua_close(lua_); }

void Sandbox::start(TimeBudget& budget, Duration limit) {
  budget.start(host_);
  budget_ = &budget;
  time_limit_ = limit;
  limited_ = true;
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
  lua_pushboolean(lua_, 1);
  lua_setfield(lua_, -2, kFrozenMark);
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
  if (luaL_getmetafield(lua, index, kFrozenMark) == 0) return false;
  lua_pop(lua, 1);
  return true;
}

int load_source(lua_State* lua, std::string_view source, const char* chunk_name) {
  if (!source.starts_with(LUA_SIGNATURE[0]))
    return luaL_loadbuffer(lua, source.data(), source.size(), chunk_name);
  lua_pushliteral(lua, "bytecode is not accepted");
  return LUA_ERRSYNTAX;
}

}  // namespace quorate::commands::lua
