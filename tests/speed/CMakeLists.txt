# Benchmarks of single layers, one program a file. They are built only by name, and are not tests.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source} ${PROJECT_SOURCE_DIR}/src/cli/allocator.cpp)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} quorate_commands lib::absl lib::jemalloc)
  target_link_options(${name} PRIVATE -static-libstdc++ LINKER:--undefined=mallctl)
endforeach()
