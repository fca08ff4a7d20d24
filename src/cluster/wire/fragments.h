// Carries a message that is larger than a datagram.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/wire/messages.h"

namespace quorate::cluster {

inline constexpr std::size_t kMaxBody = 1080;       // Of an encoded Message in one datagram.
inline constexpr std::size_t kMaxFragments = 1024;  // Of one message.

// The encoded message itself if it fits in `room`, or else its encoded Fragments.
std::vector<std::string> datagram_bodies(const Message& message, std::size_t room = kMaxBody);

class Reassembler {
 public:
  // Returns the whole once its last piece is in. With too many unfinished, it drops the oldest.
  std::optional<std::string> add(const NodeId& from, Fragment fragment);

 private:
  struct Partial {
    NodeId from;
    std::uint64_t hash;
    std::vector<std::string> pieces;
    std::size_t missing;
  };
  // Every voter of a large roll may answer a renewal at once, in several pieces each.
  static constexpr std::size_t kMaxPiecesAwaited = 4 * kMaxFragments;

  std::deque<Partial> partials_;
  std::size_t pieces_ = 0;  // Of all the partials, whether or not they have come.
};

}  // namespace quorate::cluster
