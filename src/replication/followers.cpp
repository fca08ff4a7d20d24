#include "replication/followers.h"

#include <algorithm>

#include "base/testing.h"

namespace quorate::replication {
namespace {

constexpr std::size_t kMaxPeers = 16;
// A copy that left the wait set stays out for a time that doubles, and is forgiven after a quiet spell.
constexpr Duration kFirstPenalty = 500ms;
constexpr Duration kLongestPenalty = 8s;
constexpr Duration kForgiveAfter = 30s;
constexpr Duration kTimeToCallAgain = 15ms;

}  // namespace

Followers::Followers(Context& context, Rounds& rounds, Instant now)
    : context_(context), rounds_(rounds), inherited_(request_sync()) {
  view_changed(now);
}

Followers::Peer* Followers::find(CopyId copy) {
  const auto found = std::ranges::find(peers_, copy, [](const Peer& peer) { return peer.member.copy; });
  return found == peers_.end() ? nullptr : &*found;
}

Followers::Peer* Followers::find(LinkId link) {
  const auto found = std::ranges::find_if(
      peers_, [&](const Peer& peer) { return peer.downstream && peer.downstream->link() == link; });
  return found == peers_.end() ? nullptr : &*found;
}

void Followers::view_changed(Instant now) {
  const View& view = *context_.view;
  for (const Member& member : view.in_sync) {
    if (member.copy != view.primary && find(member.copy) == nullptr) {
      peers_.push_back({.member = member, .progress_at = now});
    }
  }
  for (Peer& peer : peers_) {
    const bool was_in_record = peer.in_record;
    peer.in_record = std::ranges::find(view.in_sync, peer.member) != view.in_sync.end();
    if (was_in_record && !peer.in_record) penalize(peer, now);
    if (QUORATE_BROKEN("S2_newer")) peer.admission = Admission::kNone;
  }
}

void Followers::settled(CopyId copy, Instant now) {
  Peer* peer = find(copy);
  if (peer == nullptr || peer->admission != Admission::kAsked) return;
  peer->admission = Admission::kNone;
  if (!peer->in_record) penalize(*peer, now);
}

void Followers::penalize(Peer& peer, Instant now) {
  std::erase_if(penalties_, [&](const auto& entry) { return now > entry.second.until + kForgiveAfter; });
  // A copy that ended is no reason to keep its successor waiting.
  if (!peer.downstream) return;
  Penalty& penalty = penalties_[peer.member.node];
  penalty.length = std::clamp(2 * penalty.length, kFirstPenalty, kLongestPenalty);
  penalty.until = now + penalty.length;
}

bool Followers::past_backlog_limit(Offset offset) const {
  return context_.copy.end() - offset > context_.options.backlog_bytes;
}

bool Followers::greet(LinkId link, const wire::Hello& hello, Instant now) {
  if (hello.node == context_.node || hello.copy == context_.copy.id() || find(link) != nullptr) return false;
  bool earlier_copy_counts = false;
  for (Peer& peer : peers_) {
    if (peer.member.node != hello.node && peer.member.copy != hello.copy) continue;
    if (peer.member.node != hello.node) return false;
    if (peer.downstream) context_.host.close(peer.downstream->link());
    unlink(peer, now);
    if (peer.member.copy != hello.copy && peer.waited_for()) {
      peer.unfit = "its node holds a new copy";
      earlier_copy_counts = true;
    }
  }
  if (earlier_copy_counts) {
    judge_at_ = now;
    return false;
  }

  const Stream& stream = context_.copy.stream();
  const Offset shared = stream.history.shared(stream.end(), hello.history, hello.end);
  const bool diverged = shared < hello.applied && !QUORATE_BROKEN("S5_diverged");
  Peer* peer = find(hello.copy);
  const bool waited_for = peer != nullptr && peer->waited_for();
  // The backlog may reach further than its limit, but turn() would drop a copy that started there.
  const bool too_far_behind = !waited_for && past_backlog_limit(shared);
  const bool rebuild = diverged || too_far_behind || shared < stream.backlog.start();
  if (rebuild && waited_for) {
    QUORATE_PROBE("member_cannot_follow");
    peer->unfit = "it cannot follow this primary's history";
    judge_at_ = now;
    return false;
  }
  if (rebuild && !hello.next_copy) {
    wire::send(context_.host, link, wire::NeedsRebuild{});
    refused_.emplace_back(link, now + context_.patience(false));
    return true;
  }
  if (rebuild || peer == nullptr) {
    const CopyId copy = rebuild ? hello.next_copy : hello.copy;
    if (peers_.size() >= kMaxPeers || find(copy) != nullptr) return false;
    peer = &peers_.emplace_back(Peer{.member = {copy, hello.node}});
  }
  if (diverged) QUORATE_PROBE("follower_diverged");
  if (!peer->in_record) {
    ++(rebuild ? context_.counters.full_catch_ups : context_.counters.partial_catch_ups);
    if (rebuild) {
      context_.note("sending a full copy to node {}", hello.node.brief());
    } else {
      context_.note("node {} is catching up on the last {} bytes", hello.node.brief(), stream.end() - shared);
    }
  }
  peer->unfit.clear();
  peer->hung_up_at = kNever;
  peer->downstream.emplace(context_, link, rebuild ? stream.end() : shared, rebuild, now);
  return true;
}

bool Followers::receive(LinkId link, const wire::Ack& ack, Instant now) {
  Peer* peer = find(link);
  if (peer == nullptr) return false;
  const Offset had = peer->downstream->acked().end;
  if (!peer->downstream->receive(ack, now)) return false;
  if (!ack.whole) return true;
  if (ack.round > peer->acknowledged || ack.end > had) peer->progress_at = now;
  peer->acknowledged = std::max(peer->acknowledged, ack.round);
  peer->synced = std::max(peer->synced, ack.synced);
  return true;
}

void Followers::link_closed(LinkId link, Instant now) {
  if (Peer* peer = find(link)) {
    unlink(*peer, now);
    // A follower closes its link to a primary that has stalled, which says nothing about the follower.
    if (now > excused_until_ + context_.options.fresh_for) peer->hung_up_at = now;
    judge_at_ = std::min(judge_at_, now + kTimeToCallAgain);
  }
  std::erase_if(refused_, [&](const auto& refused) { return refused.first == link; });
}

void Followers::unlink(Peer& peer, Instant now) {
  if (peer.admission == Admission::kWaitedFor) {
    peer.admission = Admission::kNone;
    penalize(peer, now);
  }
  peer.downstream.reset();
}

void Followers::close_links() {
  for (const Peer& peer : peers_) {
    if (peer.downstream) context_.host.close(peer.downstream->link());
  }
  for (const auto& [link, deadline] : refused_) context_.host.close(link);
}

Round Followers::acknowledged() const {
  Round slowest = rounds_.sealed();
  for (const Peer& peer : peers_) {
    if (!peer.waited_for() || (!peer.in_record && QUORATE_BROKEN("S3_wait_set"))) continue;
    if (QUORATE_BROKEN("S1_any") && peer.acknowledged == rounds_.sealed()) return peer.acknowledged;
    slowest = std::min(slowest, peer.acknowledged);
  }
  return slowest;
}

void Followers::round_sealed(Instant now) {
  for (Peer& peer : peers_) {
    if (peer.acknowledged.next() == rounds_.sealed()) peer.progress_at = now;
  }
}

Duration Followers::lateness(const Peer& peer, Instant now) const {
  return peer.acknowledged < rounds_.sealed() ? now - std::max(peer.progress_at, excused_until_)
                                              : Duration::zero();
}

Offset Followers::request_sync() {
  context_.copy.flush(true);
  return sync_to_ = context_.copy.end();
}

void Followers::count_syncs() {
  Offset synced = context_.copy.synced();
  for (const Peer& peer : peers_) {
    if (peer.waited_for()) synced = std::min(synced, peer.synced);
  }
  synced_ = std::max(synced_, synced);
}

// A closed link is almost always a crash. Evicting on it alone is safe, and spares the shard the wait for a
// FAIL. It needs a timely follower to remain, since otherwise the trouble may be here.
bool Followers::has_hung_up(const Peer& peer, Instant now) {
  if (peer.hung_up_at == kNever) return false;
  if (now < peer.hung_up_at + kTimeToCallAgain) {
    judge_at_ = std::min(judge_at_, peer.hung_up_at + kTimeToCallAgain);
    return false;
  }
  const auto timely = [&](const Peer& other) {
    return other.in_record && other.downstream && lateness(other, now) < context_.options.evict_after / 2;
  };
  return std::cmp_greater_equal(std::ranges::count_if(peers_, timely),
                                std::max(context_.view->min_copies, 2U) - 1);
}

Instant Followers::turn(Instant now) {
  Instant next = kNever;
  for (Peer& peer : peers_) {
    if (!peer.downstream) continue;
    const bool too_far_behind = !peer.waited_for() && past_backlog_limit(peer.downstream->acked().end);
    if (too_far_behind || now >= peer.downstream->give_up_at(excused_until_)) {
      QUORATE_PROBE("follower_dropped");
      context_.note("closing the link to node {}: it is {}", peer.member.node.brief(),
                    too_far_behind ? "further behind than the backlog reaches" : "silent");
      context_.host.close(peer.downstream->link());
      unlink(peer, now);
      continue;
    }
    if (!peer.in_record) admit(peer, now);
    next = std::min(next, peer.downstream->send(rounds_, sync_to_, peer.waited_for(), now));
  }
  if (now >= judge_at_) evict(now);
  return std::min(next, judge_at_);
}

void Followers::admit(Peer& peer, Instant now) {
  const Options& options = context_.options;
  const wire::Ack& acked = peer.downstream->acked();
  if (peer.admission == Admission::kNone) {
    const bool needed = context_.view->in_sync.size() < context_.view->min_copies;
    const auto penalty = penalties_.find(peer.member.node);
    const bool barred = !needed && penalty != penalties_.end() && now < penalty->second.until;
    const bool near = acked.end + 4 * options.frame_bytes >= rounds_.sealed_end() &&
                      peer.acknowledged.value + 2 * options.rounds_in_flight + 8 >= rounds_.sealed().value &&
                      peer.synced >= inherited_ && peer.acknowledged;
    if (!QUORATE_BROKEN("S3_catch_up") && (barred || !acked.whole || !near)) return;
    peer.admission = Admission::kWaitedFor;
    peer.progress_at = now;
    sync_to_ = std::max(sync_to_, synced_);  // A lone primary syncs without asking anyone else to.
  }
  if (peer.admission != Admission::kWaitedFor) return;

  // Any round of this tenure covers all that the primary inherited. Synced writes stay synced on every copy.
  const bool holds_all_released = peer.acknowledged >= rounds_.confirmed() && peer.synced >= synced_;
  if (holds_all_released || QUORATE_BROKEN("S3_catch_up")) {
    peer.admission = Admission::kAsked;
    context_.host.report(Admit{context_.view->tenure, peer.member});
  } else if (lateness(peer, now) > options.evict_after / 4) {
    QUORATE_PROBE("admission_given_up");
    peer.admission = Admission::kNone;
    penalize(peer, now);
  }
}

void Followers::evict(Instant now) {
  const Options& options = context_.options;
  const Tenure tenure = context_.view->tenure;
  judge_at_ = now + options.evict_after / 8;
  std::erase_if(peers_, [](const Peer& peer) { return !peer.downstream && !peer.waited_for(); });
  std::erase_if(refused_, [&](const auto& refused) {
    if (now >= refused.second) context_.host.close(refused.first);
    return now >= refused.second;
  });

  // When every follower is late, the fault is more likely here, and evicting them would leave no heir.
  std::optional<Duration> least_late;
  for (const Peer& peer : peers_) {
    if (!peer.in_record || !peer.unfit.empty()) continue;
    least_late = std::min(least_late.value_or(Duration::max()), lateness(peer, now));
  }
  const bool all_late = least_late >= options.evict_after / 2;
  const bool spare_all = all_late && least_late < options.abdicate_after * 5 / 3;
  if (spare_all && least_late >= options.abdicate_after) {
    QUORATE_PROBE("all_followers_late");
    context_.host.report(Abdicate{tenure});
  }
  for (Peer& peer : peers_) {
    if (!peer.in_record) continue;
    std::string reason = peer.unfit;
    if (const Duration late = lateness(peer, now);
        reason.empty() && !spare_all && late >= options.evict_after) {
      reason = fmt::format("it is {} ms late", to_millis(late));
    }
    if (reason.empty() && has_hung_up(peer, now)) reason = "it closed its link";
    if (reason.empty()) continue;
    context_.host.report(Evict{tenure, peer.member.copy, reason});
    if (QUORATE_BROKEN("S2_chosen")) peer.in_record = false;
  }
}

Offset Followers::needs() const {
  Offset oldest = context_.copy.end();
  for (const Peer& peer : peers_) {
    if (peer.downstream) oldest = std::min(oldest, peer.downstream->acked().end);
  }
  return oldest;
}

std::vector<FollowerStats> Followers::stats() const {
  std::vector<FollowerStats> all;
  for (const Peer& peer : peers_) {
    FollowerStats& stats = all.emplace_back(FollowerStats{.member = peer.member, .in_sync = peer.in_record});
    if (!peer.downstream) continue;
    stats.linked = true;
    stats.taking_snapshot = peer.downstream->taking_snapshot();
    stats.acknowledged = peer.downstream->acked().end;
  }
  return all;
}

}  // namespace quorate::replication
