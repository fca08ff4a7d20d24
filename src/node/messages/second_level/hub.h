// Passes each classic message on to the nodes that have asked for its channel. Any node does so for whoever
// takes it for a hub.
#pragma once

#include <array>
#include <bitset>

#include "node/messages/second_level/message_frames.h"
#include "node/messages/second_level/receipts.h"

namespace quorate::node {

class Hub {
 public:
  static constexpr Duration kPatience = 250ms;  // With a node that owes an echo.

  explicit Hub(messages::Sender& sender);

  // `bytes` is the frame as it came.
  void take(LinkId from, const messages::Frame& frame, std::string_view bytes);
  void forget(LinkId link);
  // Whether the map makes this node the lane's hub.
  void set_serving(std::size_t lane, bool serving);
  std::size_t audience_beyond(ShardId shard, std::string_view channel) const;
  // Returns when it is next due.
  Instant echo_probes(Instant now);

 private:
  using Audience = std::map<LinkId, std::size_t>;  // With the number of subscribers at each node.
  using Audiences = std::map<std::string, Audience, std::less<>>;
  using UsedSlots = std::bitset<kSlotCount / commands::kMessageLanes>;

  void take_want(LinkId from, const messages::Want& want);
  bool has_forwarded(std::string_view name, bool pattern) const;
  Audience audience_of(std::string_view channel) const;
  void forward(LinkId from, std::string_view channel, std::string_view bytes);

  messages::Sender& sender_;
  Receipts receipts_;
  std::array<Audiences, 2> audiences_;  // Of channels, then of patterns.
  std::map<LinkId, std::optional<ShardId>> roles_;
  // For each lane that it serves: the slots of the channels that have had a message since it began to.
  std::array<std::optional<UsedSlots>, commands::kMessageLanes> used_;
  std::deque<std::pair<LinkId, Receipts::Wait>> probes_;
};

}  // namespace quorate::node
