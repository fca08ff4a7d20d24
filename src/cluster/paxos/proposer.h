// The proposer's side of one ballot on one shard's record (S7, S8). Its owner decides what to claim.
#pragma once

#include <optional>

#include "cluster/gossip/learner.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/canvass.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

// The seats that have not answered yet. A first request spares itself those that are FAIL.
std::vector<NodeId> silent_seats(const Map& map, const Tally& tally, bool failed_too);

// Shared by a run's proposers, so that it uses no epoch twice (S8).
class BallotNumbers {
 public:
  Epoch next(const Map& map, ShardId shard) {
    ++used_;
    top_ = next_open_number(std::max(top_, map.top_ballot_number()));
    return make_epoch(top_, shard);
  }
  void count_reserved() { ++used_; }
  void saw(Epoch epoch) { top_ = std::max(top_, ballot_number_of(epoch)); }
  std::uint64_t used() const { return used_; }

 private:
  std::uint64_t top_ = 0;
  std::uint64_t used_ = 0;
};

class Proposer {
 public:
  enum class Step {
    kIdle,
    kVoting,
    kDeciding,  // A majority has voted: claim() or end().
    kClaiming,
    kChosen,  // publish() it.
  };

  Proposer(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
           Learner& learner, EventLog& log, BallotNumbers& numbers)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        numbers_(numbers) {}

  bool may_begin() const { return step_ == Step::kIdle && timers_.reached(not_before_); }
  // When a rival that has outbid this proposer should have finished. One that goes after it waits until then.
  Instant rival_due() const { return map_.epoch(shard_of(epoch_)) == known_ ? rival_due_ : Instant{}; }
  void begin(ShardId shard, std::optional<Evidence> evidence);
  // Sends nothing until ask_now(). Meanwhile its request() may go with a check, and promises come with
  // reports.
  void begin_quietly(ShardId shard);
  void ask_now(std::optional<Evidence> evidence);
  Prepare request() const { return {epoch_, known_, evidence_}; }
  // The epoch, if there is one, in which this node may change the record that it leads with no promises
  // (S16).
  std::optional<Epoch> reserved_epoch() const;
  void begin_reserved();  // It is deciding at once.
  void claim(Record record);
  void publish(std::vector<Event> events);  // Logs them with the ballot's epoch and voters, and ends it.
  void end() { step_ = Step::kIdle; }

  void on(const Sender& from, const Promise& vote);
  void on(const Sender& from, const Unreachable& report);
  void on(const Sender& from, const Accepted& accepted);
  void on(const Sender& from, const Reject& refusal);
  void on(const Sender& from, const Ruling& ruling);
  void end_if_overtaken();  // By the map. Call it before looking at step().
  void repeat();            // Sends what is due.

  Step step() const { return step_; }
  Epoch epoch() const { return epoch_; }
  const Record* base() const;  // While deciding: the record to build on, or null if the shard has none.
  Duration vote_time() const { return vote_time_; }   // For a majority's promises, at worst lately.
  std::uint64_t answers() const { return answers_; }  // Promises and acceptances, in all its ballots.
  const Record& claimed() const { return claimed_; }
  // The last claim on this node's shard may have been chosen, or may be yet.
  bool unsettled() const {
    return claimed_.shard() == map_.home && claimed_.epoch > map_.epoch(claimed_.shard());
  }

 private:
  void open(Epoch epoch, Step step);
  void canvass(Petition::Request request);
  void count(const auto& seats);
  std::optional<std::size_t> seat_of(const Sender& from, Epoch epoch) const;

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  BallotNumbers& numbers_;
  Step step_ = Step::kIdle;
  Epoch epoch_;
  Epoch known_;
  std::uint64_t roll_ = 0;
  std::optional<Evidence> evidence_;
  Tally tally_;
  std::optional<Record> returned_;
  Record claimed_;
  std::vector<NodeId> voters_;  // Those who accepted the chosen claim, of `seats_`.
  unsigned seats_ = 0;
  Canvass canvass_{map_, timing_, timers_, outbox_};
  Instant not_before_{};
  unsigned refusals_ = 0;  // In a row.
  Instant opened_at_{};
  Instant asked_at_ = kNever;
  Duration vote_time_{};
  std::uint64_t answers_ = 0;
  Duration rival_needs_{};
  Instant rival_due_{};
};

}  // namespace quorate::cluster
