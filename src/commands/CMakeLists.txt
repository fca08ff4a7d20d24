# Lua's C++ build raises errors as exceptions, so that destructors run in the functions that scripts call.
static_library(lua lua5.1-cjson lua5.1-bitop lua5.1-c++)
quorate_layer(commands quorate_keyspace quorate_resp lib::absl lib::openssl lib::lua lib::msgpack)
# lua/interning.cpp takes the place of luaS_newlstr.
target_link_options(lib::lua INTERFACE LINKER:--wrap=_Z12luaS_newlstrP9lua_StatePKcm)
