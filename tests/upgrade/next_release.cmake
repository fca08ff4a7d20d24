# quorate_next stands for a later release in tests/cluster/test_upgrade.py. It is the same objects, linked with two
# functions that take the place of the libraries'.
add_executable(quorate_next $<TARGET_OBJECTS:quorate> ${CMAKE_CURRENT_LIST_DIR}/next_release.cpp)
target_link_libraries(quorate_next $<TARGET_PROPERTY:quorate,LINK_LIBRARIES>)
target_link_options(quorate_next PRIVATE $<TARGET_PROPERTY:quorate,LINK_OPTIONS>)
if(NOT QUORATE_TESTS)
  set_target_properties(quorate_next PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
