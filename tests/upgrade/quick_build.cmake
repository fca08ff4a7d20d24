# scripts/build-release adds this to the build of 0.2.1. It changes no source, but compiles each folder's
# files together, with less optimisation and no debug information.
function(build_quickly)
  # These have file-local names that a sibling has too.
  set(clashing [[map_watcher|set_commands|sort|scan|struct|script_commands|trust|comparison|expectation|weights
                 |(connection|inspection|script|subscription)_rules|(admin|backup|client|cluster)_commands
                 |scenarios_random|source|target|machine|path_test|apply]])
  string(REGEX REPLACE "[ \n]" "" clashing "${clashing}")
  set(own_names "#define QUORATE_JOIN(a, b) a##b\n#define QUORATE_OWN(name, file) QUORATE_JOIN(name, file)")
  foreach(name kCommands kGroup kRules parts_of)
    string(APPEND own_names "\n#define ${name} QUORATE_OWN(${name}, QUORATE_FILE)")
  endforeach()
  foreach(layer base resp rdb sessions net client replication cluster serving keyspace commands storage gateway node tools)
    file(GLOB_RECURSE sources src/${layer}/*.cpp)
    list(FILTER sources EXCLUDE REGEX "/(${clashing})\\.cpp$")
    foreach(source ${sources})
      cmake_path(GET source PARENT_PATH folder)
      string(MD5 group ${folder})
      set_source_files_properties(${source} DIRECTORY src/${layer} PROPERTIES UNITY_GROUP ${group})
    endforeach()
    if(sources)
      set_target_properties(quorate_${layer} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP UNITY_BUILD_UNIQUE_ID QUORATE_FILE
                                                        UNITY_BUILD_CODE_BEFORE_INCLUDE "${own_names}")
      target_compile_options(quorate_${layer} PRIVATE -O1 -g0 -w)
    endif()
  endforeach()
  target_compile_options(quorate PRIVATE -O0 -g0 -w)
endfunction()
add_compile_definitions(XXH_NO_INLINE_HINTS=1)
cmake_language(DEFER CALL build_quickly)
