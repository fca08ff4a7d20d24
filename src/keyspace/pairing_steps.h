// The steps by which a slot changes its role, and what primaries, tools and the other side say about them.
// models/standby.pml checks the rules.
#pragma once

#include "keyspace/pairing.h"

namespace quorate::standby {

using keyspace::Cursors;
using keyspace::Generation;
using keyspace::Pairing;
using keyspace::Pairings;
using keyspace::Side;

// The user as whom each side's nodes log in at the other's.
inline constexpr std::string_view kPeerUser = "quorate-standby";
// The user as whom a deposed side can still ask, once it is no longer the peer (B14).
inline constexpr std::string_view kDeposedUser = "quorate-deposed";

// How to reach the other side.
struct Contact {
  std::vector<Address> nodes;
  std::string password;
  std::uint64_t turn = 0;  // A later run of quorate standby has a higher one (B15). Zero from 0.3.0.

  QUORATE_FIELDS(nodes, password, turn)
  bool valid() const { return !nodes.empty(); }
};

// Each may be repeated, and may arrive however late.
struct Step {
  enum class Kind : std::uint8_t {
    kJoin,  // Empty slots become the peer's standby.
    kLead,  // A source takes the peer for its standby.
    kStop,
    kTake,
    kSeize,   // As kTake, but the peer may have other writes.
    kTurn,    // Stopped slots become the peer's standby, and are copied again.
    kResume,  // Halted slots are copied again.
    kRetire,  // A source stops counting on its standby.
    kRecopy,  // Slots give up their old state, and are copied as if for the first time.
  };

  Kind kind = Kind::kStop;
  Side own, peer;
  Generation generation;
  std::uint64_t peer_token = 0;
  feed::Lineage peer_lineage;       // For kTurn and kResume.
  std::optional<Generation> after;  // For kStop: the highest promise that the tool has reckoned with.
  std::optional<std::vector<Side>> known_peers;  // For kLead and kJoin: it may replace no other peer.
  SlotSet spared;  // It leaves these slots as they are, except in release 0.3.0.

  QUORATE_FIELDS(kind, own, peer, generation, peer_token, peer_lineage, after, known_peers, spared)
  bool valid() const { return kind <= Kind::kRecopy && peer && peer != own; }
};

// A primary's answer to a step or a question. It speaks only for `slots`.
struct Report {
  Side side;
  SlotSet slots;
  Pairings pairings;
  Cursors cursors;
  std::uint64_t token = 0;  // No fencing token of its slots has been higher.
  std::uint64_t keys = 0;
  feed::Place end;
  SlotSet drained;  // Stopped, and the standby has committed all of their changes.
  std::optional<std::uint64_t> lag_ms;
  std::vector<Address> peer_nodes;
  std::string trouble;
  feed::Lineage lineage;
  std::vector<Address> own_nodes;  // By which to reach this cluster. Only the primary of slot 0 lists them.
  SlotSet unchecked;               // A source's that are not served until the other side answers (B11).
  std::optional<std::vector<std::string>> functions;  // As functions_in gives them. Only a tool gets them.
  std::uint64_t micros = 0;                           // The cluster's time.
  SlotSet half_done;                                  // A restore or a migration holds them.
  SlotSet oversized;  // A standby's that need a new copy, which is too large to stage (B3).

  QUORATE_FIELDS(side, slots, pairings, cursors, token, keys, end, drained, lag_ms, peer_nodes, trouble,
                 lineage, own_nodes, unchecked, functions, micros, half_done, oversized)
};

// The standby has committed these slots' changes up to the cursor (B4).
struct Receipt {
  Side from;
  SlotSet slots;
  feed::Cursor cursor;

  QUORATE_FIELDS(from, slots, cursor)
};

// The shard at which a step runs.
struct Scene {
  Epoch epoch;
  std::uint64_t ballot_number = 0;  // Of that epoch.
  feed::Cursor end;
  bool is_empty = false;
};

// A source stops unless it has promised as much before.
void promise(Pairing& slot, Generation generation);
// Returns why the step is refused, or nothing.
std::string_view take_step(Pairing& slot, const Step& step, const Scene& scene);
// The slots that the peer last followed in this cluster's present lineage. `parted` are the peer's cursors.
SlotSet unrecovered(const Cursors& parted, feed::Lineage own);
// What these slots do on seeing their peer's committed state.
void meet(Pairings& pairings, Cursors& cursors, const SlotSet& slots, Side side, feed::Lineage lineage,
          const Report& peer);
// B14: what a deposed side is shown. Release 0.3.0 heeds only a slot that names it as the peer, and a login
// does not say whose it is. So `choice` picks the rival that is named.
Pairing shown_to_deposed(const Pairing& slot, std::uint64_t choice);
// B10: the pairing of a slot that a recovery has left with none. `usual` is that of the cluster's other
// slots.
Pairing paired_again(const Pairing& usual, bool is_empty);
// B12: these are for a slot that has served nothing since a recovery, which may have brought back an older
// pairing. They take again the steps of which its own cluster, or the other side, shows a trace.
void catch_up_with_cluster(Pairing& slot, const Pairing& usual, bool is_empty);
void catch_up_with_peer(Pairing& slot, const Pairing& theirs);

// The first generation from `least` on that belongs to that side (B6).
Generation generation_for(Side own, Side peer, std::uint64_t least);
// For a promotion without the other side. `known` is the highest token or promise that this side has heard
// of.
Generation forced_generation(Side own, Side peer, std::uint64_t known, std::uint64_t unix_micros);

}  // namespace quorate::standby
