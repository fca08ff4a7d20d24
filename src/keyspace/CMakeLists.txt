quorate_layer(keyspace quorate_replication quorate_os quorate_rdb lib::absl quorate_sessions)
