# Subcommands register themselves, so their files go straight into the executable.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(quorate ${sources})
target_compile_definitions(quorate PRIVATE QUORATE_VERSION="${PROJECT_VERSION}")
target_link_libraries(quorate PRIVATE quorate_gateway quorate_node quorate_tools)
if(NOT QUORATE_SANITIZE)
  target_link_libraries(quorate PRIVATE lib::jemalloc)
  target_link_options(quorate PRIVATE -static-libstdc++ -static-libgcc LINKER:--undefined=mallctl,--gc-sections)
endif()
