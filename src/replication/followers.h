// A primary's followers. It passes each event to the three parts that share the work: their links, the wait
// set, and the policy that says who should leave that set or may join it.
#pragma once

#include <map>

#include "replication/eviction_policy.h"
#include "replication/follower_links.h"
#include "replication/health/surge.h"
#include "replication/logger_link.h"

namespace quorate::replication {

class Followers {
 public:
  Followers(Context& context, Rounds& rounds, Instant now);

  // Brings the wait set in line with the context's View.
  void view_changed(Instant now);
  void settled(CopyId copy, Instant now);
  void confirmed_by_voters(Round round) { wait_set_.confirmed_by_voters(round); }

  // Each is false if the link must be closed.
  bool greet(LinkId link, const wire::Hello& hello, Instant now);
  bool greet(LinkId link, const wire::LoggerHello& hello, Instant now) {
    return !links_.find(link) && logger_.greet(link, hello, now);
  }
  bool receive(LinkId link, const wire::Ack& ack, Instant now);
  bool receive(LinkId link, const wire::Wanted& wanted);
  void link_closed(LinkId link, Instant now) { unlink(link, true, now); }
  // No copy counts as late or silent before then.
  const WaitClock& clock() const { return policy_.clock(); }
  void excuse(Instant from, Instant until) { policy_.excuse(from, until); }
  void drop_all(Instant now) {
    while (!links_.all().empty()) drop(links_.all().back().downstream.link(), now);
  }
  void close_later(LinkId link, Instant now) { links_.close_later(link, now); }
  bool counts_on(const NodeId& node) const {
    return std::ranges::any_of(wait_set_.entries(),
                               [&](const auto& entry) { return entry.member.node == node; });
  }
  void close_links() {
    links_.close_all();
    logger_.close();
  }

  // The latest round that the whole wait set has acknowledged.
  Round acknowledged() const { return wait_set_.acknowledged(rounds_.sealed()); }
  std::vector<NodeId> out_of_reach(Instant now) const;
  bool have_same_users() const;  // Every copy that could take over is known to have this copy's.
  // How many of the wait set have last said that their disks have this much.
  std::size_t count_with(Room room) const;
  bool any_short_of_memory() const;
  // As ShardCopy::rest.
  Rest rest() const;
  // Called just after a round is sealed.
  void round_sealed(Instant now);
  void commands_ran() { policy_.commands_ran(); }
  // Sends, admits and evicts. Returns when to call again.
  Instant turn(bool slots_arrive, Instant now);
  // As Brake::write_limit, for the copies that are on their way in.
  Offset write_limit(Instant now);

  // Asks every copy, this one too, to sync the stream through its present end, and returns that.
  Offset request_sync();
  // How much of it the whole wait set had synced at the last count.
  void count_syncs() { wait_set_.count_syncs(context_.copy.synced()); }
  Offset synced() const { return wait_set_.synced(); }
  bool one_has_synced(Offset end) const;  // A follower that the record names.
  // For a move: asks to go on without the followers that have not synced this much.
  void drop_those_without(Offset synced, Instant now);
  // The oldest part of the stream that a linked follower lacks, or a logger may.
  Offset needs() const { return std::min(links_.needs(), logger_.needs()); }
  std::vector<FollowerStats> stats() const;

 private:
  void unlink(LinkId link, bool hung_up, Instant now);
  void drop(LinkId link, Instant now);
  void pass_compaction_turn();
  void drop_useless_links(Instant now);
  bool is_near(const wire::Ack& acked, Instant now) const;
  void admit(const FollowerLinks::Link& link, bool slots_arrive, Instant now);
  std::optional<Offset> delivered() const;
  void watch_for_surge(Instant now);
  void judge(Instant now);
  bool only_reads_possible(Instant now) const;

  Context& context_;
  Rounds& rounds_;
  WaitSet wait_set_;
  FollowerLinks links_{context_, wait_set_};
  EvictionPolicy policy_;
  Offset trickle_to_;
  Instant trickle_at_{};
  Surge surge_;
  Instant report_surge_at_{};
  CompactionTurns compaction_turns_;
  LoggerLink logger_{context_, rounds_, wait_set_, policy_.clock()};
  Offset sync_to_;
  Offset inherited_;
  std::map<NodeId, Instant> let_go_until_;  // As Brake::let_go_until, for the later links of these nodes too.
};

}  // namespace quorate::replication
