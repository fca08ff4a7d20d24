quorate_layer(tools quorate_client quorate_commands quorate_storage)

add_library(slow_sync MODULE ${PROJECT_SOURCE_DIR}/bench/slow_sync.cpp)
set_target_properties(slow_sync PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

add_executable(floor_server ${PROJECT_SOURCE_DIR}/bench/floor_server.cpp)
target_link_libraries(floor_server quorate_resp quorate_os)

add_executable(flood_client ${PROJECT_SOURCE_DIR}/bench/flood_client.cpp)
target_link_libraries(flood_client quorate_resp quorate_os)
