#include "cluster/folder/beat_inquiry.h"

#include "base/testing.h"
#include "cluster/folder/beat_ledger.h"

namespace quorate::cluster {

std::vector<NodeId> BeatInquiry::silent_keepers() const {
  std::vector<NodeId> silent = beat_keepers(map_);
  std::erase_if(silent, [this](const NodeId& node) { return answered_.contains(node); });
  return silent;
}

std::vector<NodeId> BeatInquiry::silent_voters() const {
  std::vector<NodeId> silent;
  for (const Seat& seat : map_.roll().seats) {
    if (seat.node != map_.id && !answered_.contains(seat.node)) silent.push_back(seat.node);
  }
  return silent;
}

void BeatInquiry::asked_by(const NodeId& node) {
  // A keeper that returns after the wait has run out may still expose the folder (F6).
  const bool wanted = stage_ == Stage::kOver ? ran_out_ : stage_ != Stage::kNotBegun;
  if (wanted && !answered_.contains(node) && returned_.insert(node).second)
    outbox_.send(node, Beat{.asks = true});
}

void BeatInquiry::begin_again() {
  stage_ = Stage::kNotBegun;
  answered_.clear();
  returned_.clear();
}

void BeatInquiry::ask_new_keepers() {
  if (all_answered_among_ == 0 || all_answered_among_ == map_.entries().size() || QUORATE_BROKEN("F3_grown"))
    return;
  all_answered_among_ = silent_keepers().empty() ? map_.entries().size() : 0;
  if (all_answered_among_ == 0) stage_ = Stage::kNotBegun;
}

void BeatInquiry::ask_afresh(Stage stage) {
  stage_ = stage;
  stage_began_ = timers_.now();
  timer_.start(timers_.now(), timing_.first_repeat(map_.seats()), 5 * timing_.longest_repeat(map_.seats()));
}

void BeatInquiry::count_answers() {
  if (silent_keepers().empty()) {
    stage_ = Stage::kOver;
    all_answered_among_ = map_.entries().size();
  } else if (stage_ == Stage::kAsking && map_.seats() - silent_voters().size() >= map_.roll().majority()) {
    ask_afresh(Stage::kLastCall);
  }
}

void BeatInquiry::turn() {
  if (stage_ == Stage::kOver) return;
  if (stage_ == Stage::kNotBegun) ask_afresh(Stage::kAsking);
  if (std::exchange(news_, false)) count_answers();
  if (stage_ == Stage::kLastCall && timers_.reached_or_wake(stage_began_ + timing_.last_call_for_beats))
    stage_ = Stage::kWaiting;
  if (stage_ == Stage::kWaiting && timers_.reached_or_wake(stage_began_ + restart_wait_)) {
    QUORATE_PROBE("restart_wait_ran_out");
    ran_out_ = true;
    stage_ = Stage::kOver;
  }
  if (stage_ == Stage::kOver || !timer_.fire(timers_)) return;
  count_answers();  // The map may have changed.
  std::vector<NodeId> nodes = silent_keepers();
  // The voters show only that most of the cluster is running, so they are spared unless a keeper is silent.
  if (stage_ == Stage::kAsking && timer_.repeated())
    std::ranges::copy(silent_voters(), std::back_inserter(nodes));
  outbox_.send(nodes, Beat{.asks = true});
}

}  // namespace quorate::cluster
