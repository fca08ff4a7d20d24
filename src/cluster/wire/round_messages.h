// The messages by which a coordinator puts many nodes' questions to the voters at once, and tells their news.
//
//   node --Petition--> coordinator --Agenda--> one teller on each host --Agenda--> its voters
//        <--Ruling----             <--Count---                         <--Count---
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/state/motion.h"
#include "cluster/state/node_entry.h"
#include "cluster/state/seat_set.h"

namespace quorate::cluster {

// What came of a Petition. The seats are those of the header's roll.
struct Ruling {
  enum class Outcome : std::uint8_t {
    kAtWork,
    kCarried,
    kGivenUp,  // Too many seats have refused, or the answers have stopped.
  };

  std::uint64_t nonce = 0;
  Outcome outcome = Outcome::kAtWork;
  SeatSet reported;  // These cannot reach the suspect.
  SeatSet promised;  // These have promised `epoch` to `proposer`, with no record to return (S21).
  SeatSet accepted;
  Epoch epoch;
  RunId proposer;
  QUORATE_FIELDS(nonce, outcome, reported, promised, accepted, epoch, proposer)
  bool valid() const { return outcome <= Outcome::kGivenUp; }
};

// A Check, in fewer bytes.
struct Accusation {
  RunId run;
  bool refused = false;
  bool rack = false;
  QUORATE_FIELDS(run, refused, rack)
};

// A Prepare that a voter grants only if it holds no record above `known` (S21).
struct CleanPrepare {
  Epoch epoch;
  Epoch known;
  RunId proposer;
  QUORATE_FIELDS(epoch, known, proposer)
};

// One request. With an accusation, a voter promises only if it reports (N3).
struct Question {
  std::uint64_t serial = 0;  // A coordinator's run uses it for this request alone, under one roll (S22).
  std::optional<Accusation> accusation;
  std::optional<CleanPrepare> prepare;
  std::optional<Motion> claim;
  QUORATE_FIELDS(serial, accusation, prepare, claim)
};

// With very many hosts, a few captains stand between the coordinator and the tellers.
enum class Tier : std::uint8_t { kCoordinator, kCaptain, kTeller, kVoter };

struct RoundId {
  RunId coordinator;
  std::uint64_t number = 0;
  QUORATE_FIXED_FIELDS(coordinator, number)
};

struct Agenda {
  RoundId round;
  Tier from = Tier::kCoordinator;
  Tier to = Tier::kTeller;
  std::vector<std::uint16_t> seats;  // Those that the addressee is to ask, in the header's roll.
  std::vector<Question> questions;
  QUORATE_FIELDS(round, from, to, seats, questions)
  bool valid() const { return from < to && to <= Tier::kVoter; }
};

// By serial.
struct Answers {
  std::vector<std::uint64_t> reported;
  std::vector<std::uint64_t> voted;  // Promised or accepted, and synced (S10).
  std::vector<std::uint64_t> refused;
  QUORATE_FIELDS(reported, voted, refused)
  friend auto operator<=>(const Answers&, const Answers&) = default;
};

struct Count {
  struct Bloc {  // Seats that answered alike.
    std::vector<std::uint16_t> seats;
    Answers answers;
    QUORATE_FIELDS(seats, answers)
  };

  RoundId round;  // The latest whose Agenda has come.
  Tier to = Tier::kCoordinator;
  std::vector<Bloc> blocs;
  QUORATE_FIELDS(round, to, blocs)
  bool valid() const { return to < Tier::kVoter; }
};

// Many nodes' News, in fewer bytes.
struct Bulletin {
  struct Fail {
    RunId run;
    std::uint64_t incarnation = 0;
    QUORATE_FIXED_FIELDS(run, incarnation)
  };

  bool pass_on = false;  // To the other nodes of the addressee's host.
  // Unless that is zero, the addressee is one of so many captains, and sends it to its share of the hosts.
  std::uint16_t captains = 0;
  std::uint16_t share = 0;
  std::vector<Fail> failed;
  std::vector<NodeEntry> nodes;
  std::vector<Motion> chosen;
  QUORATE_FIELDS(pass_on, captains, share, failed, nodes, chosen)
};

}  // namespace quorate::cluster
