// What a primary knows of its slots' roles, which may be more than its shard has been able to store, and
// which of those roles it has yet to check with the other side (B11, B12). It has no socket or clock, and it
// must end with its tenure. models/roles.pml checks the rules.
#pragma once

#include "keyspace/pairing_steps.h"

namespace quorate::standby {

class RoleCheck {
 public:
  // `recovery` names the latest one of the shard or of its cluster's voters, and is zero if there was none.
  // The primary is `vouched_for` if it takes over from one that had no doubts. `incoming` are the slots of a
  // move that is arriving.
  RoleCheck(Pairings stored, SlotSet slots, feed::Lineage recovery, bool vouched_for,
            const SlotSet& incoming = {});

  // Call it whenever either has changed. A change of a stored role replaces what was known of it.
  void follow(const Pairings& stored, const SlotSet& slots);
  // B10: `usual` is the pairing that the cluster's other primaries last shared.
  void recall(const Pairing& usual, bool is_empty);
  void hear(const Report& peer, Side side, feed::Lineage lineage);
  // A follower that ran on vouches for the roles. Silence never does, since a standby that was promoted and
  // is out of reach looks like a dead one.
  void second();
  // Returns why the step is refused, or nothing. The caller must then store known().
  std::string_view take(const Step& step, const Scene& scene);

  const Pairings& known() const { return known_; }
  const Pairings& stored() const { return stored_; }
  const SlotSet& slots() const { return slots_; }
  // The cursors that go with known().
  Cursors cursors_after(Cursors stored) const;

  // Whether its data may come from before a change of roles.
  bool is_recovered() const { return recovered_; }
  SlotSet unanswered() const;  // Paired slots of which the other side has yet to speak.
  SlotSet unchecked() const;   // Those of them that would be served.
  SlotSet ended() const;       // Their data still calls them a source's.
  bool vouches() const;        // An heir may serve by the stored roles.

 private:
  SlotSet paired() const;
  void stamp();

  Pairings stored_;
  SlotSet slots_;
  const feed::Lineage recovery_;
  Pairings known_;
  Cursors handed_at_;  // Of slots that follow from a hand-over, until that is stored.
  SlotSet unanswered_;
  bool recovered_ = false;
};

}  // namespace quorate::standby
