file(GLOB shared subcommand.cpp target.cpp)
set(commit ${CMAKE_CURRENT_BINARY_DIR}/commit.cpp)
add_custom_target(find_commit BYPRODUCTS ${commit}
                  COMMAND ${CMAKE_COMMAND} -DTREE=${PROJECT_SOURCE_DIR} -DOUTPUT=${commit} -P
                          ${PROJECT_SOURCE_DIR}/cmake/commit.cmake)
add_library(quorate_command_line STATIC ${shared} ${commit})
target_compile_definitions(quorate_command_line PUBLIC QUORATE_VERSION="${PROJECT_VERSION}")
target_link_libraries(quorate_command_line PUBLIC quorate_tools)

# Subcommands register themselves, so their files go straight into the executable.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${shared})
add_executable(quorate ${sources})
compile_together(quorate)
target_link_libraries(quorate PRIVATE quorate_command_line quorate_gateway quorate_node)

# What breaks machines stays out of the server. `quorate drill` starts this program.
add_executable(quorate-drill drill/main.cpp)
target_link_libraries(quorate-drill PRIVATE quorate_command_line quorate_drill)

if(NOT QUORATE_SANITIZE)
  foreach(program quorate quorate-drill)
    target_link_libraries(${program} PRIVATE lib::jemalloc)
    target_link_options(${program} PRIVATE -static-libstdc++ -static-libgcc LINKER:--undefined=mallctl,--gc-sections)
  endforeach()
endif()
