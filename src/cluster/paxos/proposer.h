// The proposer's side of one ballot on one shard's record (S7, S8). Its owner decides what to claim.
#pragma once

#include <optional>

#include "cluster/context.h"

namespace quorate::cluster {

// The seats that have not answered yet. A first request spares itself those that are FAIL.
std::vector<NodeId> silent_seats(const Map& map, const Tally& tally, bool failed_too);
// Repeats a request to voters, allowing more time on a larger roll.
void start_repeats(Backoff& timer, const Context& context);
Duration longest_repeat(const Map& map);

class Proposer {
 public:
  enum class Step {
    kIdle,
    kVoting,
    kDeciding,  // A majority has voted: claim() or end().
    kClaiming,
    kChosen,  // publish() it.
  };

  explicit Proposer(Context& context) : context_(context) {}

  bool may_begin() { return step_ == Step::kIdle && context_.due(not_before_); }
  void begin(ShardId shard, std::optional<Evidence> evidence);
  void claim(Record record);
  void publish(std::vector<Event> events);  // Logs them with the ballot's epoch and voters, and ends it.
  void end() { step_ = Step::kIdle; }

  void on(const Sender& from, const Promise& vote);
  void on(const Sender& from, const Accepted& accepted);
  void on(const Sender& from, const Reject& refusal);
  void check();   // Ends the ballot if the map has overtaken it. Call it before looking at step().
  void repeat();  // Sends what is due.

  Step step() const { return step_; }
  Epoch epoch() const { return epoch_; }
  const Record* base() const;  // While deciding: the record to build on, or null if the shard has none.
  const Record& claimed() const { return claimed_; }
  // The last claim on this node's shard may have been chosen, or may be yet.
  bool unsettled() const {
    return claimed_.shard() == context_.home && claimed_.epoch > context_.map.epoch(claimed_.shard());
  }

 private:
  std::optional<std::size_t> seat_of(const Sender& from, Epoch epoch) const;

  Context& context_;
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
  Backoff timer_;
  Instant not_before_{};
  unsigned refusals_ = 0;  // In a row.
};

}  // namespace quorate::cluster
