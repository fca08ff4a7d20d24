# Fails if a file under FOLDER includes a header that it may not. Every layer has all of src/ on its include
# path, so the compiler alone would let a header from a higher layer pass.
#   USES   the layers that this one may include, besides itself
#   ORDER  if set, the layer's own folders and files: each may include only itself and those before it
cmake_minimum_required(VERSION 3.25)
cmake_path(GET FOLDER FILENAME layer)
cmake_path(GET FOLDER PARENT_PATH src)
list(LENGTH ORDER top_rank)

# What ORDER does not name may include all of it, if it is a file. A folder must be named.
function(rank_of path result)
  string(REGEX MATCH "^${layer}/([^/.]+)(.)" match "${path}")
  list(FIND ORDER "${CMAKE_MATCH_1}" rank)
  if(rank EQUAL -1)
    if(ORDER AND CMAKE_MATCH_2 STREQUAL "/")
      message(SEND_ERROR "src/${layer}/CMakeLists.txt gives no place in the order to ${path}")
    endif()
    set(rank ${top_rank})
  endif()
  set(${result} ${rank} PARENT_SCOPE)
endfunction()

file(GLOB_RECURSE files RELATIVE ${src} ${FOLDER}/*.h ${FOLDER}/*.cpp)
foreach(file ${files})
  rank_of(${file} own_rank)
  file(STRINGS ${src}/${file} includes REGEX "^#include \"")
  foreach(include ${includes})
    string(REGEX MATCH "\"(([^/\"]+)/[^\"]*)\"" match "${include}")
    set(header ${CMAKE_MATCH_1})
    if(CMAKE_MATCH_2 STREQUAL layer)
      rank_of(${header} rank)
      if(rank GREATER own_rank)
        message(SEND_ERROR "src/${file} may not include ${header}, which comes later in src/${layer}/CMakeLists.txt")
      endif()
    elseif(match AND NOT CMAKE_MATCH_2 IN_LIST USES)
      message(SEND_ERROR "src/${file} may not include ${header}: ${layer} does not depend on that layer")
    endif()
  endforeach()
endforeach()
