quorate_layer(cluster quorate_replication lib::absl)
