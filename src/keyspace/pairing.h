// What each slot is to another cluster: its source or its standby. Both tables are keys of the library slot,
// so every later primary has them, and their rows move with their slots (B1). They may name slots that the
// shard has given away or has yet to get.
#pragma once

#include "base/slot_table.h"
#include "replication/feed/messages.h"

namespace quorate::keyspace {

class Store;

// The part of a cluster's id that recoveries keep, made odd so that zero can mean none.
using Side = Strong<struct SideTag>;
constexpr Side side_of(ClusterId cluster) { return Side(cluster.value >> 32 << 1 | 1); }

// Names a promotion. It is also the least fencing token that its source gives.
using Generation = Strong<struct GenerationTag>;

// A former peer that may not have heard of the forced promotion which ended its role (B14).
struct Deposed {
  Side side;
  Generation by;

  QUORATE_FIELDS(side, by)
  friend bool operator==(const Deposed&, const Deposed&) = default;
};

struct Pairing {
  enum class Role : std::uint8_t { kSource, kStopped, kStandby };
  enum class Data : std::uint8_t {
    kPlaced,  // A source's own, or else it goes with a cursor.
    kFormer,  // A standby's from before it turned round. It has every confirmed write, unless it is behind.
    kPartial,
    kEmptied,  // A standby's, after an operator has given its data up in a recovery.
  };

  bool is_source() const { return role == Role::kSource; }
  bool is_standby() const { return role == Role::kStandby; }
  bool heeds_peer() const { return peer && !peer_retired; }
  bool is_partial() const { return data == Data::kPartial; }
  // Whether its peer may not know of a forced promotion. A pairing that 0.3.0 has stored shows that too.
  bool has_rival() const { return !rival_gone && !is_standby() && generation > handed; }
  // What FENCE gives. A promoted slot counts ballots, so that no recovery can raise its tokens by 10^12.
  std::uint64_t token(Epoch epoch, std::uint64_t ballot_number) const {
    return lift == 0 ? epoch.value : lift + ballot_number;
  }

  Side peer;
  Role role = Role::kSource;
  Data data = Data::kPlaced;
  Generation promised;           // The highest that it has been told of.
  Generation generation;         // Of the promotion from which its data comes.
  Generation handed;             // The last that it took with all of its peer's writes,
  feed::Cursor handed_at;        // and its own place then.
  std::uint64_t lift = 0;        // Zero until its first promotion.
  std::uint64_t peer_token = 0;  // Roughly the highest fencing token of its peer.
  bool halted = false;  // A standby's. Its source has been recovered, and may lack some of its writes (B9).
  feed::Lineage accepted;  // An operator has set its data aside, so a copy from this lineage may replace it.
  bool peer_retired = false;    // By quorate unpair. Any other step undoes that.
  feed::Lineage checked_after;  // The last recovery after which its role was checked (B11).
  bool behind = false;  // A standby's. It was recovered, and may lack confirmed writes until it is copied.
  Generation replaced;  // What it had promised when it last gave its data up for its peer's (B13).
  bool rival_gone = false;  // Its peer has stopped, or been replaced, since its last promotion.
  std::vector<Deposed> deposed;

  QUORATE_FIELDS(peer, role, data, promised, generation, handed, handed_at, lift, peer_token, halted,
                 accepted, peer_retired, checked_after, behind, replaced, rival_gone, deposed)
  friend bool operator==(const Pairing&, const Pairing&) = default;
};

using Pairings = SlotTable<Pairing>;
// A standby's places in its source's feed. After a promotion they say where the two parted.
using Cursors = SlotTable<std::optional<feed::Cursor>>;

inline constexpr std::string_view kPairingsKey = "p";
inline constexpr std::string_view kCursorsKey = "q";

// A value that cannot be read stops every slot.
Pairings pairings_from(std::string_view value);
Cursors cursors_in(const Store& store);
// Each appends the entry that makes it the shard's table.
void describe(const Pairings& pairings, std::string& entries);
void describe(const Cursors& cursors, std::string& entries);

}  // namespace quorate::keyspace
