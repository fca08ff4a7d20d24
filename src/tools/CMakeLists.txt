quorate_layer(tools quorate_client quorate_keyspace quorate_storage)
include(drill/preload.cmake)

add_executable(floor_server ${PROJECT_SOURCE_DIR}/bench/floor_server.cpp)
target_link_libraries(floor_server quorate_resp quorate_os)
