static_library(http_parser http_parser)
quorate_layer(net quorate_memory quorate_resp quorate_os lib::absl lib::http_parser lib::openssl lib::uring)
