quorate_layer(drill quorate_tools quorate_check)

# The library that drills preload into nodes, built without sanitizers and embedded by machine.cpp.
add_library(drill_preload MODULE preload.cc)
target_include_directories(drill_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_target_properties(drill_preload PROPERTIES COMPILE_OPTIONS "-O2;-Wall;-fno-exceptions" LINK_OPTIONS "-s"
                                               LINKER_LANGUAGE C PREFIX "")
set(preload ${CMAKE_CURRENT_BINARY_DIR}/drill_preload.so)
add_dependencies(quorate_drill drill_preload)
set_source_files_properties(machine.cpp PROPERTIES
                            COMPILE_DEFINITIONS QUORATE_DRILL_PRELOAD="${preload}" OBJECT_DEPENDS ${preload})
