// Everything that an Agent asks of the world.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "cluster/routing.h"
#include "cluster/state/event.h"
#include "cluster/state/median_clock.h"
#include "cluster/state/record.h"
#include "replication/control.h"

namespace quorate::cluster {

// With IPv6's and UDP's headers and 40 bytes of authentication, a packet is then 1,280 bytes at most. Tunnels
// may silently drop larger ones.
inline constexpr std::size_t kMaxDatagram = 1280 - 48 - 40;

// Every Address here and in Agent is a node's client address. The driver uses its bus().
struct Datagram {
  Address to;
  std::string bytes;
  RunId run;                 // The one that is thought to be there, if any.
  bool follows_run = false;  // If that run has been heard at another address, the datagram goes there.
};

// Kept in memory that outlives the process but not the machine's power, so no backup has it. It shows that a
// folder has the last table that the node saved (R1).
struct Receipt {
  std::uint64_t table = 0;  // A hash of it.
  RunId since;              // The first of the runs whose tables have followed one another with no doubt.
};

// The agent keeps two files, and replaces each whole. After a crash each must read as its last synced
// contents, or as a later Save's.
struct Files {
  std::optional<std::string> map;    // About 200 bytes a node. Written seldom.
  std::optional<std::string> table;  // Votes since the map was saved: small, and on the path of a failover.
  std::optional<Receipt> receipt;
};

// What the driver finds of the folder's seal, which lists the identities of its files (F1).
struct FoundSeal {
  enum class Match {
    kUnknown,      // There is no seal, or the file system gives its files no identity.
    kNo,           // Some file is not the one that was sealed.
    kButForTimes,  // As after `chown -R`, or an overwrite in place.
    kYes,
  };
  Match match = Match::kUnknown;
  std::optional<std::string> state;  // The last Output::seal.
  bool traced = false;  // An overwrite in place from before the seal's last save would have shown.
};

using RequestId = std::uint64_t;

struct Answer {
  RequestId id = 0;
  bool ok = false;
  std::string text;  // JSON, or else an error's words with no prefix.
};

struct Proposal {
  Record record;
  Epoch base;  // Of the record that it builds on.
};

struct Output {
  std::vector<Datagram> datagrams;
  // Open a TCP connection to each one's bus port and close it again. If it is refused, call Agent::refused.
  // Linux limits the rate of ICMP refusals, so datagrams alone find a crashed machine's processes slowly.
  std::vector<Address> knocks;
  // Write and sync `map`, if set, and then `table`, if set; then keep `receipt`, and call Agent::saved. One
  // is out at a time. Votes wait inside the agent until then (S10), so all of `datagrams` may leave at once.
  std::optional<Files> save;
  // Seal the folder's files as they are, with this value, sync that, and call Agent::sealed. One is out at a
  // time.
  std::optional<std::string> seal;
  std::vector<replication::Order> orders;
  std::vector<Event> events;
  std::vector<Answer> answers;
  // The cluster's time less the monotonic clock, once the agent has been told the wall clock. Publish it
  // before `orders`.
  std::optional<Duration> cluster_offset;
  std::optional<TimeBounds> time_bounds;  // Of that offset.
  bool time_confirmed = false;            // By other hosts. Then it may be noted, for Boot::time.
  bool own_clock = false;                 // To be noted with it.
  bool time_known = true;                 // Otherwise no deadline may be read or set.
  std::optional<RoutingUpdate> routing;   // Pass it on before `orders`.
  Instant wake_at = kNever;               // Call Agent::turn again by then.
  // For the simulator's checks: what this node's ballots claimed, and what they chose.
  std::vector<Proposal> claimed;
  std::vector<Record> chosen;
};

}  // namespace quorate::cluster
