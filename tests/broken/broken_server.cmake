# quorate_broken is for tests/drills/test_scenarios.py. It is the same objects, but for a few files that are compiled
# with their broken variants. The linker takes those in place of the libraries'.
set(broken src/net/uring.cpp src/replication/follower.cpp src/replication/rounds.cpp src/serving/replies.cpp
           src/storage/segment_writer.cpp src/node/commands/standby_commands.cpp src/tools/standby/promote.cpp)
compile_alone(${broken})
add_executable(quorate_broken $<TARGET_OBJECTS:quorate> ${CMAKE_CURRENT_LIST_DIR}/switches.cpp ${broken})
target_compile_definitions(quorate_broken PRIVATE QUORATE_TESTING)
target_link_libraries(quorate_broken $<TARGET_PROPERTY:quorate,LINK_LIBRARIES>)
target_link_options(quorate_broken PRIVATE $<TARGET_PROPERTY:quorate,LINK_OPTIONS>)
if(NOT QUORATE_TESTS)
  set_target_properties(quorate_broken PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
