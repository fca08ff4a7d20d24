quorate_layer(cluster quorate_replication lib::absl
              ORDER state timing options routing output runtime wire transport gossip detection paxos coordination folder shard healing admin)
