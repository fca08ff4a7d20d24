// Finds a message that its publisher's later ones have overtaken, by way of another node.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "commands/message.h"

namespace quorate::commands {

class PublisherOrder {
 public:
  // It remembers at least that many of the latest pairs of a publisher and a channel.
  explicit PublisherOrder(std::size_t kept) : kept_(kept) {}
  PublisherOrder() : PublisherOrder(50'000) {}

  // Call it for each message before its delivery. False if it must be dropped.
  bool admit(std::size_t channel_hash, Turn turn) {
    if (turn.publisher == 0) return true;
    const Key key{turn.publisher, channel_hash};
    for (const Turns& turns : turns_) {
      if (const auto found = turns.find(key); found != turns.end() && (turn.number | 1) < found->second)
        return false;
    }
    if (!turn.may_overtake()) return true;
    if (turns_[0].size() == kept_) turns_[1] = std::exchange(turns_[0], {});
    turns_[0][key] = turn.number;
    return true;
  }

  std::size_t bytes() const {
    return (turns_[0].capacity() + turns_[1].capacity()) * sizeof(Turns::value_type);
  }

 private:
  using Key = std::pair<std::uint64_t, std::size_t>;  // A publisher, and the hash of a channel.
  using Turns = absl::flat_hash_map<Key, std::uint64_t>;

  std::size_t kept_;
  std::array<Turns, 2> turns_;  // The latest of each: those of lately, and those from before.
};

}  // namespace quorate::commands
