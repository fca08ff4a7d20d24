// The first messages of shard channels whose slots have come to this node, for subscribers that gateways
// bring from the former primary.
#pragma once

#include <bitset>
#include <deque>
#include <list>
#include <map>

#include "commands/message.h"

namespace quorate::commands {

class ShardBacklog {
 public:
  using Texts = std::list<std::string>;

  // This node begins to serve them.
  void begin(const SlotSet& slots);
  void keep(std::string_view channel, std::string_view text, Instant now);
  void trim(Instant now);
  // All of its messages since this node began to serve it, or null if some may be gone.
  const Texts* find(std::string_view channel) const;

 private:
  using ByChannel = std::map<std::string, Texts, std::less<>>;

  void drop_oldest(ByChannel::iterator channel);

  ByChannel texts_;
  std::deque<std::pair<Instant, ByChannel::iterator>> order_;
  std::size_t bytes_ = 0;
  std::bitset<kSlotCount> incomplete_;
};

}  // namespace quorate::commands
