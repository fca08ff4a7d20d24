# The machines of classic publishing are compiled once more here, with their probes and broken variants.
file(GLOB machines CONFIGURE_DEPENDS ${src}/messaging/*.cpp)
file(GLOB headers CONFIGURE_DEPENDS ${src}/messaging/*.h)
file(GLOB harness CONFIGURE_DEPENDS *.cpp)

add_custom_command(
  OUTPUT PROBE.inc BROKEN.inc
  COMMAND ${CMAKE_COMMAND} "-DSOURCES=${machines};${headers}" -P ${CMAKE_CURRENT_SOURCE_DIR}/../list_hooks.cmake
  DEPENDS ${machines} ${headers} ../list_hooks.cmake
  VERBATIM)

add_executable(message_seeds ${machines} ${harness} ../hooks.cpp ../stage.cpp PROBE.inc BROKEN.inc)
compile_together(message_seeds)
target_compile_definitions(message_seeds PRIVATE QUORATE_TESTING)
target_include_directories(message_seeds PRIVATE ${PROJECT_SOURCE_DIR}/tests ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(message_seeds quorate_base lib::absl GTest::gtest_main)
if(QUORATE_SANITIZE)
  add_test(NAME message_seeds COMMAND ${CMAKE_COMMAND} -E env SEEDS=1-30 $<TARGET_FILE:message_seeds> --gtest_filter=*.KeepEveryRule)
else()
  add_test(NAME message_seeds COMMAND message_seeds)
endif()
