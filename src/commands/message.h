// What a command tells subscribers. The server sends it once the writes before it could be acknowledged.
#pragma once

#include <cstdint>
#include <string>

namespace quorate::commands {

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
