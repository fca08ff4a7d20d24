cmake_minimum_required(VERSION 3.25)
project(quorate VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

option(QUORATE_TESTS "Build the unit tests and the simulator" ON)
set(QUORATE_SANITIZE "" CACHE STRING "Sanitizers to build with: address,undefined or thread")

add_compile_options(-O2 -g1 -Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=)
add_link_options(LINKER:--compress-debug-sections=zlib)
if(QUORATE_SANITIZE)
  add_compile_options(-Og -fsanitize=${QUORATE_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${QUORATE_SANITIZE})
  add_compile_definitions(XXH_NO_INLINE_HINTS=1)
endif()

include(cmake/libraries.cmake)
include(cmake/unity.cmake)
include(cmake/layer.cmake)

# Each layer depends only on those before it.
foreach(layer base os memory resp rdb sessions messaging net client replication cluster serving keyspace commands overload storage gateway node tools check drill cli)
  add_subdirectory(src/${layer})
endforeach()

if(QUORATE_TESTS)
  enable_testing()
  file(GLOB suites CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
  foreach(suite ${suites})
    cmake_path(GET suite PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endif()
include(tests/upgrade/next_release.cmake)
include(tests/broken/broken_server.cmake)
compile_alone(src/commands/waiters.cpp src/commands/attempt.cpp)  # The simulator of the gateway has its own.
compile_alone(src/commands/scripts/script_commands.cpp)  # Likewise.
compile_alone(src/keyspace/mirror.cpp src/keyspace/pairing_steps.cpp src/keyspace/role_check.cpp)  # So does standby_rules.
