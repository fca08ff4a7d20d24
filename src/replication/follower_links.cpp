#include "replication/follower_links.h"

#include <algorithm>

#include "base/testing.h"

namespace quorate::replication {
namespace {

constexpr std::size_t kMaxLinks = 16;

}  // namespace

FollowerLinks::Link* FollowerLinks::find(LinkId link) {
  const auto found = std::ranges::find(links_, link, [](const Link& each) { return each.downstream.link(); });
  return found == links_.end() ? nullptr : &*found;
}

const FollowerLinks::Link* FollowerLinks::find(CopyId copy) const {
  const auto found = std::ranges::find(links_, copy, [](const Link& each) { return each.member.copy; });
  return found == links_.end() ? nullptr : &*found;
}

bool FollowerLinks::past_backlog_limit(Offset offset) const {
  return context_.copy.end() - offset > context_.options.backlog_bytes;
}

FollowerLinks::Greeting FollowerLinks::greet(LinkId link, const wire::Hello& hello, Instant now) {
  const Stream& stream = context_.copy.stream();
  const Offset shared = stream.history.shared(stream.end(), hello.history, hello.end);
  const bool diverged = shared < hello.applied && !QUORATE_BROKEN("S5_diverged");
  const WaitSet::Entry* waited_for = wait_set_.find(hello.copy);
  // The backlog may reach further than its limit, but a copy that started there would be dropped.
  const bool too_far_behind = !waited_for && past_backlog_limit(shared);
  const bool in_memory = !too_far_behind && shared >= stream.backlog.start();
  const bool in_reach = in_memory || (!waited_for && context_.copy.in_log(shared));
  const bool repair = diverged && in_reach && !waited_for && hello.repaired_copy && hello.commit <= shared;
  const bool rebuild = !in_reach || (diverged && !repair);
  if (rebuild && waited_for) {
    QUORATE_PROBE("member_cannot_follow");
    return Greeting::kCannotFollow;
  }
  if (rebuild && !hello.next_copy) {
    wire::send(context_.host, link, wire::NeedsRebuild{stream.history, stream.end()});
    close_later(link, now);
    return Greeting::kToldToWait;
  }
  const CopyId copy = rebuild ? hello.next_copy : repair ? hello.repaired_copy : hello.copy;
  if (!waited_for && (links_.size() >= kMaxLinks || find(copy) || wait_set_.find(copy)))
    return Greeting::kRefused;

  if (diverged) QUORATE_PROBE("follower_diverged");
  if (rebuild) {
    ++context_.counters.full_catch_ups;
    context_.note("sending a full copy to node {}", hello.node.brief());
  } else if (!waited_for || !waited_for->in_record) {
    ++context_.counters.partial_catch_ups;
    context_.note("node {} is catching up on the last {} bytes{}", hello.node.brief(), stream.end() - shared,
                  in_memory ? "" : ", from the log on disk");
  }
  const wire::Welcome welcome{stream.history, rebuild ? stream.end() : shared, rebuild, repair};
  links_.push_back({{copy, hello.node}, Downstream(context_, link, welcome, now)});
  return Greeting::kWelcomed;
}

void FollowerLinks::forget(LinkId link) {
  std::erase_if(links_, [&](const Link& each) { return each.downstream.link() == link; });
  std::erase_if(told_to_wait_, [&](const auto& told) { return told.first == link; });
}

void FollowerLinks::close_all() {
  for (const Link& link : links_) context_.host.close(link.downstream.link());
  close_lingering(kNever);
}

void FollowerLinks::close_lingering(Instant now) {
  std::erase_if(told_to_wait_, [&](const auto& told) {
    if (now >= told.second) context_.host.close(told.first);
    return now >= told.second;
  });
}

const char* FollowerLinks::fault_of(const Link& link, Instant excused_until, Instant now) const {
  if (link.downstream.replay_failed()) return "further behind than the log reaches";
  if (!link.downstream.replaying() && past_backlog_limit(link.downstream.acked().end) &&
      !wait_set_.find(link.member.copy))
    return "further behind than the backlog reaches";
  return now >= link.downstream.give_up_at(excused_until) ? "silent" : nullptr;
}

Offset FollowerLinks::needs() const {
  Offset oldest = context_.copy.end();
  // One that reads the log must find the backlog reaching back far enough to meet it.
  const Offset met{oldest.value - std::min<std::uint64_t>(oldest.value, context_.options.backlog_bytes / 2)};
  for (const Link& link : links_) {
    const Offset lacks = link.downstream.acked().end;
    const bool has_log = link.downstream.replaying() && !wait_set_.find(link.member.copy);
    oldest = std::min(oldest, has_log ? std::max(lacks, met) : lacks);
  }
  return oldest;
}

}  // namespace quorate::replication
