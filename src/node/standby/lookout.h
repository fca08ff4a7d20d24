// Keeps asking the other side's primaries about this shard's slots, one after another.
#pragma once

#include <map>

#include "node/standby/peer_link.h"

namespace quorate::standby {

class Lookout {
 public:
  explicit Lookout(Dialling& dialling) : dialling_(dialling) {}

  // Returns an answer, if one has come. It pauses for `gap` after each pass over the slots.
  std::optional<Report> tick(const SlotSet& slots, Side peer, Duration gap, Instant now);
  Instant due() const { return due_; }
  void hurry() { due_ = asked_ != nullptr ? due_ : Instant(); }

 private:
  void ask(const Address& node, Instant now);
  Slot next_slot() const { return left_.ranges().front().first; }

  Dialling& dialling_;
  std::map<Address, PeerLink> links_;
  SlotTable<std::optional<Address>> owners_;
  SlotSet left_;  // Of this pass.
  PeerLink* asked_ = nullptr;
  Instant due_{};
  std::size_t next_contact_ = 0;
};

}  // namespace quorate::standby
