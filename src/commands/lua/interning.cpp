// Lua installs no header for its inner records, so their beginnings are declared here. They are those of
// 5.1.5, which is the last release of 5.1. The linker's --wrap sends Lua's calls to this file.
#include "commands/lua/interning.h"

#include <xxhash.h>

#include <climits>
#include <cstdint>
#include <new>
#include <string_view>

#include "base/bytes.h"
#include "base/check.h"

namespace quorate::commands::lua {

// Its bytes and a zero follow it.
struct InternedString {
  char* text() { return reinterpret_cast<char*>(this + 1); }

  InternedString* next;
  std::uint8_t type;
  std::uint8_t colours;
  std::uint8_t keyword;
  unsigned hash;
  std::size_t size;
};

InternedString* intern_by_sample(lua_State* lua, const char* text,
                                 std::size_t size) asm("__real__Z12luaS_newlstrP9lua_StatePKcm");
InternedString* intern(lua_State* lua, const char* text,
                       std::size_t size) asm("__wrap__Z12luaS_newlstrP9lua_StatePKcm");
void resize_string_table(lua_State* lua, int buckets) asm("_Z11luaS_resizeP9lua_Statei");
// It throws if the sandbox refuses the memory.
void* reallocate_in(lua_State* lua, void* block, std::size_t old_size,
                    std::size_t size) asm("_Z13luaM_realloc_P9lua_StatePvmm");

namespace {

struct [[gnu::may_alias]] SharedState {
  InternedString** buckets;
  std::uint32_t string_count;
  int bucket_count;  // A power of two.
  lua_Alloc allocator;
  void* allocator_data;
  std::uint8_t current_white;
};

SharedState& shared_state_of(lua_State* lua) {
  constexpr std::size_t kWordsBefore = 4;
  return *load<SharedState*>(reinterpret_cast<const char*>(lua) + kWordsBefore * sizeof(void*));
}

}  // namespace

[[gnu::used]] InternedString* intern(lua_State* lua, const char* text, std::size_t size) {
  constexpr std::size_t kLongestSampledWhole = 31;
  constexpr std::uint8_t kWhites = 3;
  if (size <= kLongestSampledWhole) return intern_by_sample(lua, text, size);
  SharedState& state = shared_state_of(lua);
  const std::string_view wanted(text, size);
  const auto hash = static_cast<unsigned>(XXH3_64bits(text, size));
  const auto white = static_cast<std::uint8_t>(state.current_white & kWhites);
  // Lua collects no garbage within an allocation, so the bucket stays where it is.
  InternedString*& first = state.buckets[hash & (state.bucket_count - 1)];
  for (InternedString* string = first; string != nullptr; string = string->next) {
    if (string->hash != hash || std::string_view(string->text(), string->size) != wanted) continue;
    // The collector is about to free whatever has the other of its two whites.
    if ((string->colours & (kWhites ^ white)) != 0) string->colours ^= kWhites;
    return string;
  }
  auto* const string = new (reallocate_in(lua, nullptr, 0, sizeof(InternedString) + size + 1))
      InternedString{first, LUA_TSTRING, white, 0, hash, size};
  string->text()[wanted.copy(string->text(), size)] = '\0';
  first = string;
  if (++state.string_count > static_cast<std::uint32_t>(state.bucket_count) &&
      state.bucket_count <= INT_MAX / 2)
    resize_string_table(lua, 2 * state.bucket_count);
  return string;
}

void check_interning(lua_State* lua) {
  void* data = nullptr;
  const lua_Alloc allocator = lua_getallocf(lua, &data);
  QUORATE_CHECK(shared_state_of(lua).allocator == allocator && shared_state_of(lua).allocator_data == data);
  constexpr std::string_view kProbe = "probe";
  push_text(lua, kProbe);
  InternedString* const string = intern(lua, kProbe.data(), kProbe.size());
  QUORATE_CHECK(string->text() == lua_tostring(lua, -1) && string->size == kProbe.size() &&
                string->type == LUA_TSTRING);
  lua_pop(lua, 1);
}

}  // namespace quorate::commands::lua
