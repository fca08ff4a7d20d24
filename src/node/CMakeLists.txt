static_library(http_parser http_parser)
quorate_layer(node quorate_cluster quorate_commands quorate_storage lib::http_parser lib::openssl lib::uring)
include(http/page.cmake)
