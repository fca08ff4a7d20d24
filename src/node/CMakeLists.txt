static_library(http_parser http_parser)
quorate_layer(node quorate_serving quorate_commands quorate_storage quorate_net lib::http_parser)
include(http/page.cmake)
