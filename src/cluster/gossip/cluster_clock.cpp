#include "cluster/gossip/cluster_clock.h"

#include "cluster/state/median_clock.h"

namespace quorate::cluster {
namespace {

std::int64_t micros_of(Instant time) { return time.time_since_epoch().count(); }

}  // namespace

ClusterClock::ClusterClock(const LocalMap& map, Timers& timers, Outbox& outbox, EventLog& log,
                           const SavedTime& saved)
    : map_(map),
      timers_(timers),
      outbox_(outbox),
      log_(log),
      passed_us_(saved.passed_us),
      own_clock_(saved.own_clock) {
  // A clock that is right may be a little behind the cluster's.
  if (saved.passed_us) passed_ = Duration(*saved.passed_us - micros_of(timers.now())) - kToleratedError;
  if (saved.now_us) carried_ = Duration(*saved.now_us - micros_of(timers.now()));
}

// If all nodes are on one host, there is no other to compare with, and each counts for itself.
std::string ClusterClock::clock_of(const NodeEntry& node) const {
  return one_host_ ? node.id.hex() : node.host;
}

void ClusterClock::set_wall(Duration wall) {
  wall_ = wall;
  // A recovery leaves the node with no roll for a moment, and must not cost it the time.
  if (!estimate_ || !map_.cluster) estimate_ = map_.cluster ? carried_.value_or(wall) : wall;
  if (!clocks_agree(wall, polled_wall_)) poll_soon();
}

void ClusterClock::trust_wall() {
  estimate_ = known_ = *wall_;
  own_clock_ = confirmed_ = checked_ = was_checked_ = true;
  poll_soon();
  log_.add({.kind = EventKind::kRecover,
            .text = "an operator has said that this host's clock is right",
            .node = map_.id});
}

std::size_t ClusterClock::count_live_nodes() const {
  return std::ranges::count_if(map_.nodes(), &NodeEntry::alive);
}

void ClusterClock::poll_soon() {
  next_poll_ = {};
  wait_ = kShortestWait;
}

void ClusterClock::on(const Sender& from, const AskTime& question) {
  if (!wall_) return;
  questions_.emplace_back(from, question);  // The next turn has a fresh reading of the wall clock.
  // The nodes of a cluster start one by one, and the first may lead as soon as the others are there.
  const NodeEntry* asker = map_.node(from.node);
  if (!confirmed_ && question.first && asker && !readings_.contains(clock_of(*asker)))
    outbox_.reply(from, AskTime{.asked_us = micros_of(timers_.now())});
}

void ClusterClock::on(const Sender& from, const TellTime& answer) {
  const NodeEntry* teller = map_.node(from.node);
  const Duration round_trip(micros_of(timers_.now()) - answer.asked_us);
  if (!wall_ || !teller || round_trip < 0us) return;
  answers_late_ = round_trip > kSlowestNetwork;
  uncheckable_ |= answers_late_ && !trusted();
  // It was read at some moment of the round trip. Take the one that agrees best with this machine.
  const auto offset_of = [&](std::int64_t time_us) {
    const Duration most(time_us - answer.asked_us);
    return std::clamp(*wall_, most - round_trip, most);
  };
  // A slow answer cannot correct a clock. But on a network that is always slow it has to bear one out.
  const bool bears_out = !trusted() && round_trip <= kSlowestNetwork && offset_of(answer.wall_us) == *wall_;
  if (round_trip > kSlowestAnswer && !bears_out) return;
  if (!confirmed_ && answer.cluster_us) {
    known_ = offset_of(*answer.cluster_us);
    confirmed_ = true;
  }
  if (clock_of(*teller) != clock_of(map_.self())) {
    readings_[clock_of(*teller)] = offset_of(answer.wall_us);
    const Duration latest(answer.wall_us - answer.asked_us);
    reading_bounds_[clock_of(*teller)] = {latest - round_trip, latest};
  } else if (!confirmed_) {
    heard_neighbours_.insert(from.node);
    std::erase(unheard_neighbours_, from.node);
    return;
  }
  weigh();
}

std::optional<Vitals::Problem> ClusterClock::problem() const {
  if (known()) return std::nullopt;
  const auto because = [](const std::string& cause, const char* advice) {
    return Vitals::Problem{"clock", cause + ", so it refuses whatever reads or sets a deadline" + advice};
  };
  if (trusted())
    return because("has no second clock to check its own by",
                   ". Start another host, or see quorate trust-clock");
  if (answers_late_) return because("cannot check its clock: other hosts take over 2 s to answer", "");
  return because("finds that the hosts' clocks disagree",
                 ". Start another host, or set the wrong clock right");
}

// The monotonic clock drifts against the others. Common crystals are good to 100 parts in a million.
std::optional<TimeBounds> ClusterClock::bounds() const {
  if (one_host_ && wall_) return TimeBounds{*wall_, *wall_};
  if (!bounds_) return std::nullopt;
  const Duration drift = (timers_.now() - bounded_at_) / 10'000;
  return TimeBounds{bounds_->earliest - drift, bounds_->latest + drift};
}

void ClusterClock::weigh() {
  std::vector<Duration> readings{polled_wall_};
  for (const auto& [host, reading] : readings_) readings.push_back(reading);
  const std::size_t hosts = std::max(hosts_, readings.size());
  const bool all_answered = readings.size() >= live_hosts_;
  std::vector<TimeBounds> bounds{{polled_wall_, polled_wall_}};
  for (const auto& [host, each] : reading_bounds_) bounds.push_back(each);
  if (const std::optional<TimeBounds> found = bounds_of_median(bounds, hosts)) {
    bounds_ = found;
    bounded_at_ = timers_.now();
  }
  if (confirmed_) {
    estimate_ = corrected_time(known_, readings, hosts);
    checked_ = true;
  } else {
    const Duration guess = guessed_time(readings, *wall_, passed_);
    // The hosts that start first may be one rack, with one bad time server.
    confirmed_ = settles_median(readings, hosts);
    disputed_ = !can_tell_time(guess, readings, hosts, passed_);
    const bool sound = confirmed_ || (all_answered && !disputed_);
    // It may be leading by its last sound guess.
    if (sound || !was_checked_) estimate_ = known_ = guess;
    checked_ |= sound;
    confirmed_ |= sound && half_back(guess, readings, hosts);
  }
  was_checked_ |= checked_;
  uncheckable_ = !trusted() && (uncheckable_ || all_answered);

  const std::size_t agreeing =
      std::ranges::count_if(readings, [&](Duration reading) { return clocks_agree(reading, *estimate_); });
  const bool unanimous = agreeing == readings.size();
  if (!unanimous || !confirmed_) ask(unasked_.size());
  if (confirmed_ && unanimous && agreeing > 1) next_poll_ = timers_.now() + jittered(random_, kLongestWait);

  if (!trusted() && all_answered && !std::exchange(noted_dispute_, true)) {
    log_.add({.kind = EventKind::kNote,
              .text =
                  "the clocks of the hosts that have answered disagree, or give a time that has passed: "
                  "this node refuses deadlines until another host starts, or the wrong clock is set right",
              .node = map_.id});
  }
}

void ClusterClock::ask(std::size_t count) {
  const std::size_t left = unasked_.size() - std::min(count, unasked_.size());
  outbox_.send(std::span(unasked_).subspan(left), AskTime{micros_of(timers_.now()), !confirmed_});
  unasked_.resize(left);
}

// With no other host left, a node on this one may still know the time from when there were.
void ClusterClock::ask_neighbours() {
  unheard_neighbours_.clear();
  if (confirmed_ || one_host_ || !unasked_.empty()) return;
  for (const NodeEntry& node : map_.nodes()) {
    if (node.id != map_.id && node.alive() && node.host == map_.self().host &&
        !heard_neighbours_.contains(node.id))
      unheard_neighbours_.push_back(node.id);
  }
  outbox_.send(unheard_neighbours_, AskTime{.asked_us = micros_of(timers_.now())});
}

// The cluster has had other hosts, and none is left to ask.
void ClusterClock::go_on_alone() {
  if (confirmed_ || was_checked_) return;
  if (carried_) {
    estimate_ = carried_;
    confirmed_ = checked_ = was_checked_ = true;
  } else {
    estimate_ = wall_;
    guessing_ = true;
  }
}

void ClusterClock::begin_poll() {
  struct Host {
    NodeId node;  // One of its live ones, at random.
    unsigned live = 0;
  };
  const auto is_here = [&](const NodeEntry& node) { return node.host == map_.self().host; };
  own_clock_ &= std::ranges::all_of(map_.nodes(), is_here);
  // To forget the other hosts says nothing of this one's clock.
  const auto was_here = [&](const NodeEntry& node) {
    return is_here(node) || (node.forgotten() && node.host == former_host_);
  };
  one_host_ = own_clock_ || std::ranges::all_of(map_.entries(), was_here);
  // The next run will not know that former label.
  own_clock_ |= one_host_ && !std::ranges::all_of(map_.tombstones(), is_here);
  std::map<std::string, Host> others;
  for (const NodeEntry& node : map_.nodes()) {
    if (node.left_out()) continue;
    Host& host = others[clock_of(node)];
    if (node.alive() && random_.below(++host.live) == 0) host.node = node.id;
  }
  others.erase(clock_of(map_.self()));
  unasked_.clear();
  for (const auto& [name, host] : others) {
    if (host.live == 0) continue;
    unasked_.push_back(host.node);
    std::swap(unasked_.back(), unasked_[random_.below(unasked_.size())]);
  }
  unasked_.resize(std::min(unasked_.size(), kMostHosts - 1));
  live_hosts_ = unasked_.size() + 1;
  live_nodes_ = count_live_nodes();
  hosts_ = std::clamp<std::size_t>(others.size() + 1, one_host_ ? 1 : 2, kMostHosts);
  disputed_ &= !readings_.empty();
  // A recovery of the roll gives up the hosts that did not answer, and with them their clocks.
  if (std::exchange(cluster_, map_.cluster) != map_.cluster) noted_dispute_ = false;
  no_one_to_ask_ = one_host_ || (unasked_.empty() && !noted_dispute_);
  if (no_one_to_ask_ && !one_host_) go_on_alone();
  ask_neighbours();
  readings_.clear();
  reading_bounds_.clear();
  known_ = *estimate_;
  polled_wall_ = *wall_;
  next_poll_ = timers_.now() + wait_;
  wait_ = std::min(2 * wait_, checked_ ? kLongestWait : kLongestWaitUnchecked);
  ask(std::max(kAskedFirst, hosts_ / 2 + 1));
  if (hosts_ == 1) weigh();
}

void ClusterClock::turn() {
  if (!wall_) return;
  if (revision_.advance(map_) && !confirmed_) {
    const bool more_can_answer = count_live_nodes() > live_nodes_;
    checked_ &= !more_can_answer;
    // A node whose network has just come up waits for an answer, so the first news starts a poll too.
    if (more_can_answer || (hosts_ > 1 && readings_.empty())) poll_soon();
  }
  if (timers_.reached(next_poll_)) begin_poll();
  timers_.wake_by(next_poll_);
  const Instant now = timers_.now();
  for (const auto& [asker, question] : std::exchange(questions_, {})) {
    outbox_.reply(asker, TellTime{question.asked_us, micros_of(now + *wall_),
                                  confirmed_ ? std::optional(micros_of(now + *estimate_)) : std::nullopt});
  }
}

}  // namespace quorate::cluster
