quorate_layer(keyspace quorate_replication quorate_os lib::absl quorate_sessions)
