// What a command tells subscribers. The server sends it once the writes before it could be acknowledged.
#pragma once

#include <cstdint>
#include <string>

namespace quorate::commands {

// Tells one PUBLISH from another wherever it arrives, for gateways, which move subscribers from node to node.
struct MessageId {
  std::uint64_t origin = 0;  // The run of the node where it was published, or 0 if it goes to no other node.
  std::uint64_t number = 0;  // Rises with each.
};

struct Message {
  enum class Reach : std::uint8_t {
    kCluster,  // A channel's subscribers on every node.
    kNode,     // Those on this node.
    kShard,    // A shard channel's subscribers.
  };

  Reach reach;
  std::string channel;
  std::string text;

  std::size_t bytes() const { return sizeof *this + channel.size() + text.size(); }
};

}  // namespace quorate::commands
