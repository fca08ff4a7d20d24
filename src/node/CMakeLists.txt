quorate_layer(node quorate_memory quorate_overload quorate_serving quorate_commands quorate_storage quorate_net)
include(http/page.cmake)
