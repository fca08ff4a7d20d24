quorate_layer(node quorate_cluster quorate_commands quorate_storage lib::openssl lib::uring)
