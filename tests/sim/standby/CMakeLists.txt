# A standby's rules are compiled once more here, with their broken variants. The linker takes these objects in place
# of the library's.
set(machines ${src}/keyspace/mirror.cpp ${src}/keyspace/pairing_steps.cpp ${src}/keyspace/role_check.cpp)
file(GLOB harness CONFIGURE_DEPENDS *.cpp)

add_custom_command(
  OUTPUT PROBE.inc BROKEN.inc
  COMMAND ${CMAKE_COMMAND} "-DSOURCES=${machines}" -P ${CMAKE_CURRENT_SOURCE_DIR}/../list_hooks.cmake
  DEPENDS ${machines} ../list_hooks.cmake
  VERBATIM)

add_executable(standby_rules ${machines} ${harness} ../hooks.cpp PROBE.inc BROKEN.inc)
compile_together(standby_rules)
target_compile_definitions(standby_rules PRIVATE QUORATE_TESTING)
target_include_directories(standby_rules PRIVATE ${PROJECT_SOURCE_DIR}/tests ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(standby_rules quorate_keyspace GTest::gtest_main)
add_test(NAME standby_rules COMMAND standby_rules)
