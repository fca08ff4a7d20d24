# S6 is kept by the server, which the simulator does not run. So a drill must catch an executable that breaks it.
if(QUORATE_SANITIZE)
  return()
endif()
# The linker takes this file's object in place of the library's.
add_executable(quorate_broken $<TARGET_OBJECTS:quorate> ${PROJECT_SOURCE_DIR}/src/node/clients/held_replies.cpp switches.cpp)
target_compile_definitions(quorate_broken PRIVATE QUORATE_TESTING)
target_link_libraries(quorate_broken $<TARGET_PROPERTY:quorate,LINK_LIBRARIES>)

add_test(NAME broken_server COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect-caught $<TARGET_FILE:quorate_broken>)
set_tests_properties(broken_server PROPERTIES SKIP_RETURN_CODE 77)
