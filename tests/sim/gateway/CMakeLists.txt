# The gateway's core, the session table, the waiters and a node's exit are compiled once more here, with their probes and broken variants.
# The linker takes these objects in place of the libraries'.
file(GLOB machines CONFIGURE_DEPENDS ${src}/gateway/*.cpp ${src}/gateway/core/*.cpp ${src}/gateway/forwarding/*.cpp
     ${src}/gateway/listening/*.cpp
     ${src}/gateway/clients/*.cpp ${src}/sessions/*.cpp ${src}/commands/waiters.cpp ${src}/commands/attempt.cpp
     ${src}/commands/scripts/script_commands.cpp)
file(GLOB harness CONFIGURE_DEPENDS *.cpp)

add_custom_command(
  OUTPUT PROBE.inc BROKEN.inc
  COMMAND ${CMAKE_COMMAND} "-DSOURCES=${machines}" -P ${CMAKE_CURRENT_SOURCE_DIR}/../list_hooks.cmake
  DEPENDS ${machines} ../list_hooks.cmake
  VERBATIM)

add_executable(gateway_seeds ${machines} ${harness} ../hooks.cpp ../stage.cpp PROBE.inc BROKEN.inc)
compile_together(gateway_seeds)
target_compile_definitions(gateway_seeds PRIVATE QUORATE_TESTING)
target_include_directories(gateway_seeds PRIVATE ${PROJECT_SOURCE_DIR}/tests ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(gateway_seeds quorate_commands quorate_memory quorate_overload quorate_serving GTest::gtest_main)
if(QUORATE_SANITIZE)
  add_test(NAME gateway_seeds COMMAND ${CMAKE_COMMAND} -E env SEEDS=1-30 $<TARGET_FILE:gateway_seeds> --gtest_filter=*.KeepEveryRule)
else()
  add_sharded_test(gateway_seeds gateway_seeds)
endif()
