#include "overload/scheduler.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace quorate::overload {
namespace {

constexpr Duration kShortTurn = 250us;
// A client is heavy if it has not caught up after this much time, or after its part of the second figure.
constexpr Duration kFairTime = 2ms;
constexpr Duration kFairTimeOfAll = 200ms;
constexpr Duration kHeavyFor = 3s;
// Refusing a cheap request costs a good part of running it, so those who are furthest behind get only this
// share of the time while others can use it. Their input stays unread.
constexpr int kTimeForEachOfOldest = 32;
// The length of a turn is a guess, and there may be no end of short ones. So they get only a share of the
// time.
constexpr int kTimeForEachOfOvertaking = 3;
constexpr Duration kLongestOvertaking = 10ms;
constexpr int kClockRate = 4096;  // So that a short turn among many clients still moves UserQueue::clock.
constexpr Duration kTendEvery = 10ms;
constexpr Duration kTimeToSendBatch = 20ms;
constexpr std::int64_t kHangUpsOfPool = 4;
// So many are more likely a flood than bulk loads. Served one after another, they catch up and show which.
constexpr std::size_t kCrowdOfHidden = 12;

}  // namespace

void Scheduler::for_each_claim(const auto& visit) const {
  for (const auto& [name, user] : users_) {
    for (const Claim::Lane* const lane : {&user.in_turn, &user.aside}) {
      for (const auto& [order, claim] : *lane) visit(*claim);
    }
  }
}

void Scheduler::join(Claim& claim, std::string_view user, Instant now) {
  QUORATE_CHECK(!claim.is_waiting());
  const auto known = users_.find(user);
  UserQueue& queue = known != users_.end() ? known->second : users_[std::string(user)];
  queue.used = std::max(queue.used, least_used_);
  claim.pressure_.note_served(now);
  if (!claim.unfinished) {
    claim.pressure_.note_caught_up(now);
    claim.spent_ = 0us;
    claim.heavy_ &= now < claim.heavy_at_ + kHeavyFor;
  } else if (claim.spent_ >= std::min(kFairTime, kFairTimeOfAll / (std::int64_t(waiting_) + 1))) {
    claim.note_heavy(now);
  }
  put(claim, queue, belongs_aside(claim, queue, now));
  ++waiting_;
  writers_ += claim.writes ? 1 : 0;
}

bool Scheduler::are_all_aside() const {
  return std::ranges::all_of(users_, [](const auto& entry) { return entry.second.in_turn.empty(); });
}

Instant Scheduler::oldest_request() const {
  Instant oldest = kNever;
  for_each_claim([&](const Claim& claim) {
    oldest = claim.pressure_.overflows() ? oldest : std::min(oldest, claim.since);
  });
  return oldest;
}

void Scheduler::leave(Claim& claim) {
  if (!claim.is_waiting()) return;
  take_out(claim);
  claim.user_ = nullptr;
  --waiting_;
  writers_ -= claim.writes ? 1 : 0;
}

void Scheduler::put(Claim& claim, UserQueue& user, bool aside) {
  claim.user_ = &user;
  claim.lane_ = aside ? &user.aside : &user.in_turn;
  claim.place_ = claim.lane_->emplace(aside ? claim.since : user.clock + claim.turn * kClockRate, &claim);
  if (!aside) claim.place_in_line_ = user.line.insert(user.line.end(), &claim);
}

void Scheduler::take_out(Claim& claim) {
  claim.lane_->erase(claim.place_);
  if (claim.lane_ == &claim.user_->in_turn) claim.user_->line.erase(claim.place_in_line_);
}

void Scheduler::move(Claim& claim, bool aside) {
  take_out(claim);
  put(claim, *claim.user_, aside);
}

// Clients that hang up and dial again never push. The more of them give up, the shorter the queue is kept.
bool Scheduler::belongs_aside(const Claim& claim, const UserQueue& user, Instant now) const {
  const Duration waited = now - claim.since;
  if (claim.kind != Claim::Kind::kClient || waited < kSetAsideAfter || excuse_.holds(now)) return false;
  if (claim.heavy_ && claim.pressure_.is_suspect(now)) return true;
  if (claim.heavy_ && hidden_ >= kCrowdOfHidden && claim.pressure_.is_hidden(now)) return true;
  return user.gave_up >= kHangUpsOfPool && claim.turn >= kShortTurn &&
         claim.pressure_.grew_at() < claim.since + kTimeToSendBatch &&
         waited > user.patience / 8 * user.turns / (user.turns + user.gave_up);
}

Claim* Scheduler::choose_among(UserQueue& user, Instant now) {
  while (!user.in_turn.empty() && belongs_aside(*user.in_turn.begin()->second, user, now))
    move(*user.in_turn.begin()->second, true);
  while (!user.line.empty() && belongs_aside(*user.line.front(), user, now)) move(*user.line.front(), true);
  const auto first_of = [&](auto&& claims) -> Claim* {
    for (Claim* const claim : claims) {
      if (!(claim->writes ? writes_held_ : reads_held_)) return claim;
    }
    return nullptr;
  };
  // A suspect gets no turn until it has shown what it is.
  const auto is_judged = [&](const Claim* claim) {
    return must_shed(*claim, now) || !claim->pressure_.is_suspect(now);
  };
  const auto aside = std::views::values(user.aside);
  Claim* const oldest = user.owed_to_oldest > 0us ? first_of(aside | std::views::filter(is_judged)) : nullptr;
  user.serves_oldest = oldest != nullptr;
  user.overtakes = false;
  if (oldest != nullptr) return oldest;
  Claim* const first = first_of(user.line);
  if (first == nullptr) return first_of(aside | std::views::reverse);
  Claim* const shortest = first_of(std::views::values(user.in_turn));
  user.overtakes = user.left_for_overtaking > 0us && 2 * shortest->turn <= first->turn;
  return user.overtakes ? shortest : first;
}

Claim& Scheduler::next(Instant now) {
  tend(now);
  Claim* chosen = nullptr;
  for (auto& [name, user] : users_) {
    if (chosen != nullptr && user.used >= chosen->user_->used) continue;
    if (Claim* const claim = choose_among(user, now)) chosen = claim;
  }
  QUORATE_CHECK(chosen != nullptr);
  serving_ = chosen->user_;
  if (!writes_held_ && !reads_held_) least_used_ = serving_->used;
  if (chosen->lane_ == &serving_->aside) chosen->heavy_at_ = now;
  leave(*chosen);
  return *chosen;
}

Duration Scheduler::time_per_turn() const {
  return std::clamp(kFairTimeOfAll / (std::int64_t(waiting_) + 1), kShortTurn, kTimePerTurn);
}

void Scheduler::charge(Claim& claim, Duration took) {
  UserQueue& user = *serving_;
  took = std::max(took, 1us);
  // It falls slowly, since a new connection's greetings say little of what will follow.
  claim.turn += (took - claim.turn) / (took > claim.turn ? 2 : 8);
  claim.spent_ += took;
  user.used += took;
  ++user.turns;
  user.owed_to_oldest =
      std::min(user.owed_to_oldest, 0us) + (user.serves_oldest ? -took * kTimeForEachOfOldest : took);
  user.left_for_overtaking =
      std::min(user.left_for_overtaking + (user.overtakes ? -took : took / kTimeForEachOfOvertaking),
               kLongestOvertaking);
  user.clock += took * kClockRate / (std::ssize(user.in_turn) + 1);
  // Turns may be longer than expected, and a much shorter one must still get ahead of them.
  if (!user.in_turn.empty())
    user.clock = std::min(user.clock, user.in_turn.begin()->first - took * kClockRate / 2);
}

bool Scheduler::may_shed(const Claim& claim, Instant now) const {
  return claim.kind != Claim::Kind::kExempt && claim.heavy_ && claim.pressure_.is_flood() &&
         !excuse_.holds(now);
}

std::vector<Claim*> Scheduler::take_overdue(Instant now) {
  std::vector<Claim*> overdue;
  for_each_claim([&](Claim& claim) {
    if (must_shed(claim, now)) overdue.push_back(&claim);
  });
  for (Claim* const claim : overdue) leave(*claim);
  return overdue;
}

// One that closes its end right behind its requests still wants them run.
bool Scheduler::note_hang_up(const Claim& claim, Instant now) {
  const Duration waited = now - claim.pressure_.active_at();
  if (claim.kind != Claim::Kind::kClient || !claim.is_waiting() || waited < kShedAfter) return false;
  UserQueue& user = *claim.user_;
  user.patience += (waited - user.patience) / ++user.gave_up;
  return user.gave_up >= kHangUpsOfPool;
}

Backlog Scheduler::backlog(Instant now) const {
  Backlog sum;
  for_each_claim([&](const Claim& claim) {
    sum.add({claim.pressure_.backlog(), now >= claim.since + kSetAsideAfter});
  });
  return sum;
}

void Scheduler::tend(Instant now) {
  if (now < next_tending_) return;
  next_tending_ = now + kTendEvery + Duration(waiting_);
  const std::int64_t halvings = std::min<std::int64_t>((now - halved_at_) / 1s, 62);
  if (halvings > 0) halved_at_ = now;
  std::size_t hidden = 0;
  for (auto& [key, user] : users_) {
    user.turns >>= halvings;
    user.gave_up >>= halvings;
    for (auto next = user.aside.begin(); next != user.aside.end();) {
      if (Claim& claim = *next++->second; !belongs_aside(claim, user, now)) move(claim, false);
    }
  }
  for_each_claim([&](const Claim& claim) { hidden += claim.pressure_.overflows() ? 1 : 0; });
  std::erase_if(users_, [](const auto& entry) { return entry.second.empty() && entry.second.turns == 0; });
  hidden_ = hidden;
  if (excuse_.holds(now)) excuse_.judge(backlog(now), now);
}

}  // namespace quorate::overload
