#include "cluster/paxos/renewer.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/testing.h"
#include "cluster/paxos/proposer.h"
#include "cluster/state/seating.h"
#include "cluster/state/witnesses.h"

namespace quorate::cluster {
namespace {

std::vector<NodeId> live_seats(const Map& map) { return silent_seats(map, Tally(map.roll()), false); }

}  // namespace

void Renewer::enter(Step step) {
  step_ = step;
  step_began_ = timers_.now();
  reported_ = 0;
  tally_ = Tally(map_.roll());
  answered_.clear();
  timer_.start(timers_.now(), timing_.first_repeat(map_.seats()), timing_.longest_repeat(map_.seats()));
}

bool Renewer::count(const Sender& from, const auto& answer) {
  const Roll& roll = map_.roll();
  if (roll.number != roll_ || from.roll != roll_) return false;
  const auto seat = roll.seat_of(from.node);
  // It is asked again, and by then may know what its folder is worth (F3).
  const bool unjudged = answer.voice == Tally::Voice::kRestarted && answer.standing == Standing::kUnjudged;
  if (!seat || unjudged) return false;
  tally_.count(*seat, answer.voice, answer.receipt, answer.standing);
  if (answer.voice == Tally::Voice::kNone) return false;
  answered_.insert(from.run);
  return true;
}

// The new roll must be able to act, or sealing the old one would only do harm. Nor may its cold start depend
// on a newcomer that has not answered, which only this node's map may take for alive.
bool Renewer::wanted_roll_is_viable() const {
  if (present_.size() <= wanted_.size() / 2) return false;
  const std::size_t unheard = std::ranges::count_if(wanted_, [&](const Seat& seat) {
    return !present_.contains(seat.node) && !map_.roll().seat_of(seat.node);
  });
  return unheard + cold_quorum(wanted_.size(), cold_margin(map_, wanted_)) <= wanted_.size();
}

// A seat that does not answer may have been lost a moment ago, and a seal would hold up its shard's election.
bool Renewer::awaits_silent_seats() {
  const auto staying = [this](const NodeId& node) { return map_.node(node)->staying(); };
  if (!tally_.majority() || store_.table().sealed()) return false;
  const bool silent = std::ranges::any_of(silent_seats(map_, tally_, false), staying);
  if (silent && !timers_.reached_or_wake(step_began_ + timing_.probe_window)) return true;
  const bool undisturbed = !silent && learner_.last_trouble() <= step_began_;
  if (undisturbed ? !scheduler_.waits_for_elections()
                  : !scheduler_.waits_for_ballots() && wanted_seats(map_) == wanted_)
    return false;
  QUORATE_PROBE("renewal_put_off");
  give_way({});
  return true;
}

void Renewer::on(const Sender& from, const PreVoteReply& present) {
  witnesses_.on(from, present);
  learner_.note_sure_number(present.sure_number);
  if (step_ != Step::kPreVote || present.nonce != nonce_) return;
  count(from, present);
  if (from.roll == roll_) rivals_.note(present.seal);
  scheduler_.allow_for(present.election_ms * 1ms);
  if (std::ranges::binary_search(wanted_, Seat{from.node, from.run})) present_.insert(from.node);
  ballot_.ballot_number = std::max(ballot_.ballot_number, present.seal.ballot_number);
}

bool Renewer::is_warm() const {
  return (tally_.majority() || witnesses_.is_fresh() || QUORATE_BROKEN("F3_receipt")) &&
         forgets_nothing(map_, tally_, witnesses_.present(), accepted_);
}

// A cold renewal makes shards wait for silent nodes, so the first voters to answer must not decide on one.
bool Renewer::may_yet_be_warm() {
  if (step_ == Step::kClaiming) return false;
  if (is_warm()) {
    // A pre-vote shows no accepted records. If it renewed a sealer's wait, rivals would outbid it for ever.
    if (step_ == Step::kSealing) waited_under_seal_ = false;
    if (!waited_under_seal_) cold_at_ = kNever;
    return false;
  }
  if (tally_.total() < map_.roll().majority()) return false;
  waited_under_seal_ |= step_ == Step::kSealing;
  cold_at_ = std::min(cold_at_, timers_.now() + timing_.wait_for_warm());
  const bool receipts_may_do = tally_.may_get_receipts() && each_shard_runs(map_);
  if (receipts_may_do && tally_.has_receipts()) witnesses_.ask_afresh();
  return (receipts_may_do || most_seats_run(map_)) && !timers_.reached_or_wake(cold_at_);
}

void Renewer::seal() {
  ballot_ = {ballot_.ballot_number + 1, map_.run};
  top_ballot_number_ = 0;
  claim_.reset();
  enter(Step::kSealing);
}

void Renewer::on(const Sender& from, const RenewalPromise& sealed) {
  if (step_ != Step::kSealing || sealed.ballot != ballot_ || !count(from, sealed)) return;
  for (const Record& record : sealed.chosen) learner_.learn(record);
  if (!QUORATE_BROKEN("S11_merge_vote"))
    top_ballot_number_ = std::max(top_ballot_number_, sealed.ballot_number);
  for (const Record& record : sealed.accepted) keep_latest(accepted_, record);
  if (sealed.claim && (!claim_ || sealed.claim->ballot > claim_->ballot) && !QUORATE_BROKEN("S11_adopt"))
    claim_ = sealed.claim;
}

void Renewer::claim() {
  if (claim_) QUORATE_PROBE("renewal_adopted");
  if (!tally_.majority()) QUORATE_PROBE("renewal_cold");
  claim_ = RenewalAccept{ballot_, claim_ ? claim_->renewal : merged_renewal()};
  if (QUORATE_BROKEN("S12_chosen")) return finish();
  enter(Step::kClaiming);
}

Renewal Renewer::merged_renewal() const {
  const Roll& roll = map_.roll();
  Renewal renewal{.number = roll.number + 1,
                  .margin = cold_margin(map_, wanted_),
                  .ballot_number = next_open_number(std::max(top_ballot_number_, map_.top_ballot_number())),
                  .floors = epochs_above_floors(map_),
                  .level = map_.common_level()};
  renewal.sound = tally_.is_sound() || QUORATE_BROKEN("F3_sound");
  if (!is_warm()) start_afresh(renewal);
  // Level 4 followed the clock at full speed, so the slow clock of a recovered cluster begins here (D6).
  if (roll.level < kFifthProtocolLevel && renewal.level >= kFifthProtocolLevel &&
      roll.ballot_number >= kFirstClockNumber)
    renewal.ballot_number = number_for_cold_renewal(renewal.ballot_number, log_.unix_ms(), random_);
  for (std::uint16_t seat = 0; seat < roll.seats.size(); ++seat) {
    if (!std::ranges::binary_search(wanted_, roll.seats[seat])) renewal.unseated.push_back(seat);
  }
  std::ranges::set_difference(wanted_, roll.seats, std::back_inserter(renewal.seated));
  std::map<ShardId, Record> highest = accepted_;
  for (const Record& record : roll.pending) keep_latest(highest, record);
  for (const auto& [shard, record] : highest) {
    if (record.epoch <= map_.epoch(shard) || QUORATE_BROKEN("S11_merge_record")) continue;
    QUORATE_PROBE("renewal_carries_pending");
    renewal.pending.push_back(record);
  }
  return renewal;
}

// R2. If every node that has answered has an older folder, this roll had a successor already. The two must
// share no number and no epoch, and the one that is running should replace the one that has stopped.
void Renewer::start_afresh(Renewal& renewal) const {
  renewal.cold = true;
  // Older folders may have missed any number of cold renewals, and only the clock passes those. Sound ones
  // may be older too, while a node that could expose them is silent.
  const bool proved = renewal.sound && std::ranges::all_of(map_.nodes(), [&](const NodeEntry& node) {
                        return map_.has_heard(node);
                      });
  const auto number_after = proved ? number_for_cold_renewal : number_for_unproved_renewal;
  // Nodes know the renewal of a roll with no `cold_from` only by its million.
  const std::uint64_t top = renewal.ballot_number;
  if (map_.roll().cold_from == 0 && follows_clock(top) && top < kFirstClockNumber)
    renewal.ballot_number = million_of(top) + kBallotsPerColdStart;
  const std::uint64_t from = map_.roll().slow_clock_from();
  renewal.ballot_number = from != 0
                              ? number_since_recovery(top, from, map_.sure_number, log_.unix_ms(), random_)
                              : number_after(renewal.ballot_number, log_.unix_ms(), random_);
  if (QUORATE_BROKEN("R2_number")) return;
  const std::uint64_t millis = log_.unix_ms();
  renewal.skipped = millis > renewal.number ? millis - renewal.number : random_.below(kBallotsPerColdStart);
}

void Renewer::on(const Sender& from, const RenewalAccepted& accepted) {
  if (step_ == Step::kClaiming && accepted.ballot == ballot_) count(from, accepted);
}

void Renewer::advance() {
  tally_.heed_receipts(rivals_.are_among(answered_));
  if (may_yet_be_warm()) return;
  if (!may_renew(map_, tally_, witnesses_.present(), accepted_)) {
    if (tally_.enough_folders() || tally_.has_receipts()) witnesses_.repeat();
  } else if (step_ == Step::kClaiming) {
    finish();
  } else if (step_ == Step::kSealing) {
    claim();
  } else if (wanted_roll_is_viable() && !awaits_silent_seats()) {
    seal();
  }
}

void Renewer::finish() {
  const Roll& roll = map_.roll();
  const Renewal& renewal = claim_->renewal;
  QUORATE_CHECK(renewal.number == roll.number + 1);
  log_.add(
      {.kind = EventKind::kRenewal,
       .text = fmt::format("chose roll {} with {} of {} voters{}: {} seats out, {} in", renewal.next_roll(),
                           tally_.total(), roll.seats.size(), tally_.majority() ? "" : ", from their disks",
                           renewal.unseated.size(), renewal.seated.size()),
       .node = map_.id,
       .voters = tally_.voters(roll),
       .seats = static_cast<unsigned>(roll.seats.size())});
  // Other nodes learn of it from the header of their next probe.
  const std::vector<NodeId> old_seats = live_seats(map_);
  std::vector<NodeId> new_seats;
  for (const Seat& seat : renewal.seated) {
    if (!roll.seat_of(seat.node)) new_seats.push_back(seat.node);
  }
  gossip_.on(Sender{outbox_.header()}, renewal);
  outbox_.send(new_seats, renewal);
  outbox_.send(old_seats, RenewalChosen{ballot_});
  step_ = Step::kIdle;
  scheduler_.give_way(timing_.renewal_stagger);
}

void Renewer::on(const Sender& from, const RenewalReject& outbid) {
  if (step_ < Step::kSealing || from.roll != roll_ || outbid.seal <= ballot_) return;
  QUORATE_PROBE("renewal_outbid");
  rivals_.note(outbid.seal);
  step_ = Step::kIdle;
  scheduler_.give_way(jittered(random_, timing_.renewal_stagger));
}

// A slow step is no reason for the next rank to break in, while it gains answers. A driver that can send but
// not hear gains none, and so holds up no one.
void Renewer::report_progress() {
  if (step_ < Step::kSealing || std::exchange(reported_, tally_.total()) >= tally_.total()) return;
  QUORATE_PROBE("renewal_slow");
  outbox_.send(live_seats(map_), RenewalHeartbeat{ballot_});
}

void Renewer::on(const Sender& from, const RenewalHeartbeat& driving) {
  if (from.roll == roll_ && driving.ballot.driver != map_.run && driving.ballot >= store_.table().seal)
    give_way(timing_.longest_repeat(map_.seats()));
}

void Renewer::give_way(Duration time) {
  if (step_ == Step::kPreVote) step_ = Step::kIdle;
  scheduler_.give_way(time);
}

void Renewer::repeat() {
  if (!timer_.fire(timers_)) return;
  report_progress();
  std::vector<NodeId> nodes = silent_seats(map_, tally_, step_ == Step::kPreVote || timer_.repeated());
  for (std::size_t seat = 0; seat < map_.seats() && step_ != Step::kPreVote; ++seat) {
    if (tally_.will_be_trusted(seat)) nodes.push_back(map_.roll().seats[seat].node);
  }
  if (step_ == Step::kPreVote) {
    for (const Seat& seat : wanted_) {
      if (!map_.roll().seat_of(seat.node) && !present_.contains(seat.node)) nodes.push_back(seat.node);
    }
    outbox_.send(nodes, PreVote{.nonce = nonce_, .sure_number = map_.sure_number});
  } else if (step_ == Step::kSealing) {
    outbox_.ask(nodes, RenewalPrepare{ballot_, epochs_above_floors(map_)}, timer_);
  } else {
    outbox_.ask(nodes, *claim_, timer_);
  }
}

void Renewer::turn() {
  const std::uint64_t roll = map_.roll().number;
  if (std::exchange(roll_, roll) != roll) {
    step_ = Step::kIdle;
    ballot_ = {};  // RivalDrivers counts a roll's seals from one.
    rivals_ = {};
    waited_under_seal_ = false;
    cold_at_ = kNever;
    scheduler_.forget_need();
  }
  const RenewalBallot seal = store_.table().seal;
  rivals_.note(seal);
  if (std::exchange(seal_seen_, seal) != seal && seal.driver != map_.run) give_way(timing_.renewal_stagger);
  if (step_ != Step::kIdle) advance();
  // No quorum is in reach. The first ranks go on trying; the rest would only add noise.
  if (step_ == Step::kPreVote && timers_.reached_or_wake(step_began_ + timing_.pre_vote_for)) give_way({});

  if (auto wanted = step_ == Step::kIdle ? scheduler_.poll() : std::nullopt) {
    wanted_ = std::move(*wanted);
    nonce_ = random_.nonzero();
    present_.clear();
    accepted_.clear();
    witnesses_.begin();
    enter(Step::kPreVote);
  }
  if (step_ != Step::kIdle) repeat();
}

}  // namespace quorate::cluster
