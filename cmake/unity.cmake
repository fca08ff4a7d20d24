# Most of a file's compile time goes on its headers, so the files of a folder are compiled several at a time.
# File-local names must therefore differ within a folder.
set(QUORATE_UNITY 9 CACHE STRING "About how many files of a folder to compile together; 1 compiles each alone")

function(compile_together target)
  if(QUORATE_UNITY EQUAL 1)
    return()
  endif()
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET source FILENAME name)
    file(GLOB siblings ${folder}/*.cpp)
    list(LENGTH siblings count)
    # A hash keeps the other files in their groups when one is added.
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 6 hash)
    math(EXPR part "0x${hash} % (${count} / ${QUORATE_UNITY} + 1)")
    cmake_path(RELATIVE_PATH folder BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
    string(MAKE_C_IDENTIFIER ${folder}_${part} group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
endfunction()

# Gives each of these files under src/ an object of its own, so that a test's executable can replace it.
function(compile_alone)
  foreach(source ${ARGN})
    string(REGEX MATCH "^src/[^/]+" layer ${source})
    set_source_files_properties(${source} DIRECTORY ${layer} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  endforeach()
endfunction()
