# The state machines are compiled once more here, with their probes and their broken variants.
set(src ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE machines CONFIGURE_DEPENDS ${src}/base/*.cpp ${src}/replication/*.cpp ${src}/cluster/*.cpp
     ${src}/serving/*.cpp ${src}/storage/*.cpp)
list(FILTER machines EXCLUDE REGEX "/(archive|check|posix_[a-z_]+|folder_store)\\.cpp$")
file(GLOB harness CONFIGURE_DEPENDS *.cpp faults/*.cpp)
list(FILTER harness EXCLUDE REGEX "/main\\.cpp$")

add_custom_command(
  OUTPUT PROBE.inc BROKEN.inc
  COMMAND ${CMAKE_COMMAND} "-DSOURCES=${machines}" -P ${CMAKE_CURRENT_SOURCE_DIR}/list_hooks.cmake
  DEPENDS ${machines} list_hooks.cmake
  VERBATIM)

add_library(simulator STATIC ${machines} ${harness} PROBE.inc BROKEN.inc)
compile_together(simulator)
target_compile_definitions(simulator PUBLIC QUORATE_TESTING)
target_include_directories(simulator PUBLIC ${src} ${PROJECT_SOURCE_DIR}/tests PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(simulator PUBLIC lib::absl lib::openssl lib::zstd)
if(NOT QUORATE_SANITIZE)
  target_link_libraries(simulator PUBLIC lib::jemalloc)
endif()

add_executable(simulate main.cpp)
target_link_libraries(simulate simulator)

find_package(GTest REQUIRED)
file(GLOB stories CONFIGURE_DEPENDS stories/*.cpp)
add_executable(stories ${stories})
target_link_libraries(stories simulator GTest::gmock GTest::gtest_main)

# Deals a program's cases out over several tests, which ctest runs side by side.
function(add_sharded_test name)
  foreach(shard RANGE 5)
    add_test(NAME ${name}_${shard} COMMAND ${ARGN})
    set_tests_properties(${name}_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=6;GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

if(QUORATE_SANITIZE)
  add_sharded_test(seeds stories --gtest_filter=Seeds/*)
else()
  add_sharded_test(seeds stories --gtest_filter=Seeds*)
  add_sharded_test(stories stories --gtest_filter=-Safety/*:Seeds*)
  add_sharded_test(broken_rules stories --gtest_filter=Safety/*)
endif()
add_subdirectory(gateway)
add_subdirectory(messages)
add_subdirectory(requests)
add_subdirectory(standby)
