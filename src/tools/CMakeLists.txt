quorate_layer(tools quorate_cluster quorate_storage quorate_resp quorate_os lib::openssl)
include(drill/preload.cmake)
