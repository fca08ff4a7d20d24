quorate_layer(cluster quorate_replication lib::absl
              ORDER state timing options output runtime wire transport gossip detection paxos folder shard healing admin)
