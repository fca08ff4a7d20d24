# A request's path through a node is compiled once more here, with its broken variants. The linker takes these
# objects, and the simulator's, in place of the libraries'.
file(GLOB path CONFIGURE_DEPENDS ${src}/node/clients/*.cpp ${src}/node/gateways.cpp ${src}/node/live/login_guard.cpp)
file(GLOB harness CONFIGURE_DEPENDS *.cpp)

add_executable(request_seeds ${path} ${harness} ../gateway/application.cpp ../gateway/history.cpp ../gateway/wire.cpp)
compile_together(request_seeds)
target_link_libraries(request_seeds simulator quorate_gateway quorate_net GTest::gtest_main)
target_link_options(request_seeds PRIVATE LINKER:--wrap=getentropy)
if(QUORATE_SANITIZE)
  add_test(NAME request_seeds COMMAND ${CMAKE_COMMAND} -E env SEEDS=1-5 $<TARGET_FILE:request_seeds> --gtest_filter=*.KeepEveryRule)
else()
  add_sharded_test(request_seeds request_seeds)
endif()
