# An ordinary build mutates the seeds unguided, as a smoke test. The `run` script builds with coverage.
file(GLOB runtimes /usr/lib/llvm-*/lib/clang/*/lib/linux)
find_library(libfuzzer clang_rt.fuzzer_no_main-${CMAKE_SYSTEM_PROCESSOR} PATHS ${runtimes} REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fuzz ${sources})
target_link_libraries(fuzz simulator quorate_commands ${libfuzzer} Threads::Threads)
target_compile_definitions(fuzz PRIVATE QUORATE_TESTS_DIR="${PROJECT_SOURCE_DIR}/tests")
target_link_options(fuzz PRIVATE -Wl,--wrap=__sanitizer_cov_trace_pc)

foreach(target requests replies effects frames files datagrams payloads)
  add_test(NAME fuzz_${target} COMMAND fuzz ${target} ${target} -seed=1 -runs=2000 -max_len=2000)
endforeach()
