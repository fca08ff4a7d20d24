# Builds every source file under the current folder as the library quorate_NAME, linked to the other arguments.
# The build fails if a file includes a layer that is not among them or theirs. After ORDER come the layer's own
# folders and files, lowest first, if they too must depend one way.
function(quorate_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" ORDER)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB_RECURSE headers CONFIGURE_DEPENDS *.h)

  set(uses "")
  foreach(library ${arg_UNPARSED_ARGUMENTS})
    if(library MATCHES "^quorate_(.+)")
      get_target_property(theirs ${library} QUORATE_USES)
      list(APPEND uses ${theirs})
    endif()
  endforeach()
  list(APPEND uses ${name})
  list(REMOVE_DUPLICATES uses)
  set(checker ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
  add_custom_command(
    OUTPUT includes.checked
    COMMAND ${CMAKE_COMMAND} -DFOLDER=${CMAKE_CURRENT_SOURCE_DIR} "-DUSES=${uses}" "-DORDER=${arg_ORDER}" -P ${checker}
    COMMAND ${CMAKE_COMMAND} -E touch includes.checked
    DEPENDS ${sources} ${headers} ${checker}
    COMMENT "Checking what ${name} includes"
    VERBATIM)

  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(sources)
    add_library(quorate_${name} STATIC ${sources} includes.checked)
    compile_together(quorate_${name})
    set(scope PUBLIC)
  else()
    add_library(quorate_${name} INTERFACE includes.checked)
    set(scope INTERFACE)
  endif()
  set_target_properties(quorate_${name} PROPERTIES QUORATE_USES "${uses}")
  target_include_directories(quorate_${name} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(quorate_${name} ${scope} ${arg_UNPARSED_ARGUMENTS})
endfunction()
