// Keeps asking the other side's primaries about this shard's slots, one after another.
#pragma once

#include <map>

#include "node/standby/peer_link.h"

namespace quorate::standby {

class Lookout {
 public:
  Lookout(Dialling& dialling, Instant now) : dialling_(dialling), ticked_at_(now) {}

  // Returns an answer, if one has come. It pauses for `gap` after each pass over the slots.
  std::optional<Report> tick(const SlotSet& slots, Side peer, Duration gap, Instant now);
  Instant due() const { return due_; }
  void hurry() { due_ = awaited_ ? due_ : Instant(); }
  // For how long no node of the other side has said anything, or zero until each of them has been tried.
  Duration silence() const {
    return tries_in_silence_ < dialling_.contact.nodes.size() ? Duration() : silence_;
  }

 private:
  struct Line {
    Line(Dialling& dialling, const Address& node, std::string_view user, Instant now)
        : link(dialling, node, now, user) {}

    PeerLink link;
    Instant asked_at = kNever;  // Of its unanswered question.
    bool has_answered = false;
  };

  void ask(const SlotSet& slots, Instant now);
  std::optional<Report> read(Line& line, Side peer, Duration gap, Instant now);
  void pass_over(const Address& node, Instant now);

  Dialling& dialling_;
  std::map<Address, Line> lines_;
  SlotTable<std::optional<Address>> owners_;
  SlotSet left_;  // Of this pass.
  Instant pass_began_{};
  Slot aim_ = 0;  // The pass goes on from here.
  std::optional<Address> awaited_;
  Instant due_{};
  std::size_t next_contact_ = 0;
  std::string_view user_ = kPeerUser;

  Instant ticked_at_;
  Duration silence_{};
  std::size_t tries_in_silence_ = 0;
  // Another cluster has taken the contact's password, as when a pairing was interrupted before it had changed
  // the contact. What that cluster says is no sign of the peer.
  bool misdirected_ = false;
};

}  // namespace quorate::standby
