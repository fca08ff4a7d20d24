// A primary's links from its followers, one for each node: it answers a Hello with the stream, a snapshot or
// a refusal.
#pragma once

#include <vector>

#include "replication/downstream.h"
#include "replication/wait_set.h"

namespace quorate::replication {

class FollowerLinks {
 public:
  struct Link {
    Member member;
    Downstream downstream;
  };
  enum class Greeting {
    kWelcomed,
    kToldToWait,    // It needs a full copy, and may not take one yet. It closes the link itself.
    kCannotFollow,  // It is waited for, but needs a full copy. The link must be closed.
    kRefused,       // Likewise.
  };

  FollowerLinks(Context& context, const WaitSet& wait_set) : context_(context), wait_set_(wait_set) {}

  std::vector<Link>& all() { return links_; }
  const std::vector<Link>& all() const { return links_; }
  Link* find(LinkId link);
  const Link* find(CopyId copy) const;

  // The node has no other link.
  Greeting greet(LinkId link, const wire::Hello& hello, Instant now);
  // Forgets a link that has closed.
  void forget(LinkId link);
  void close_all();
  // For a link that has had its only answer.
  void close_later(LinkId link, Instant now) {
    told_to_wait_.emplace_back(link, now + context_.timing().link_patience);
  }
  // Closes those that were told to wait, and have not hung up.
  void close_lingering(Instant now);

  // Why the link is of no more use, or null. Nothing counts as silent before `excused_until`.
  const char* fault_of(const Link& link, Instant excused_until, Instant now) const;
  // The oldest part of the stream that a linked follower lacks.
  Offset needs() const;

 private:
  bool past_backlog_limit(Offset offset) const;

  Context& context_;
  const WaitSet& wait_set_;
  std::vector<Link> links_;
  std::vector<std::pair<LinkId, Instant>> told_to_wait_;  // With the time by which each should have closed.
};

}  // namespace quorate::replication
