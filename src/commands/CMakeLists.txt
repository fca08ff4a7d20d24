quorate_layer(commands quorate_keyspace quorate_resp lib::absl lib::openssl)
