// Leads one tenure: decides whether commands may run, and releases their replies once they are confirmed.
#pragma once

#include "replication/feed/sender.h"
#include "replication/followers.h"
#include "replication/gate.h"
#include "replication/inbound_move.h"
#include "replication/layer.h"
#include "replication/outbound_move.h"
#include "replication/source_dialler.h"

namespace quorate::replication {

class Primary {
 public:
  // The copy has opened the tenure already.
  Primary(Context& context, Instant now);

  bool current() const { return context_.view->tenure == tenure_; }
  void view_changed(Instant now);
  void settled(CopyId copy, Instant now) { followers_.settled(copy, now); }
  void confirmed(const Confirmed& confirmed) {
    if (confirmed.tenure == tenure_) followers_.confirmed_by_voters(confirmed.round);
  }

  Gate gate(std::optional<Slot> slot, bool write, Instant now) const;
  Barrier executed(std::string_view entries, const Footprint& keys) {
    followers_.commands_ran();
    // A read has deleted what had expired. An eligible copy would have that, and may have an earlier clock.
    if (context_.view->contested && below_min_copies() && !entries.empty()) [[unlikely]]
      holds_lone_write_ |= context_.copy.add_lone_writes(entries);
    return rounds_.executed(entries, keys);
  }
  void awaited(const Barrier& barrier) { rounds_.awaited(barrier); }
  Shortage shortage() const { return shortage_; }
  bool followed() const { return rounds_.followed(); }
  bool drained() const { return rounds_.drained(); }
  std::vector<NodeId> out_of_reach(Instant now) const;
  SlotSet slots_with_own_users() const;
  Rest rest() const { return followers_.rest(); }
  Offset request_sync() { return followers_.request_sync(); }
  Offset committed() const;
  Offset synced() const { return followers_.synced(); }
  std::shared_ptr<Export> begin_export(const SlotSet& slots);
  std::shared_ptr<Export> export_changes(Position from);
  void lose_exports();
  std::shared_ptr<feed::Sender> begin_feed(ClusterId cluster, const feed::Request& request);
  std::vector<FollowerStats> stats() const { return followers_.stats(); }

  // False if the link must be closed.
  bool receive(LinkId link, const wire::Frame& frame, Instant now);
  void link_closed(LinkId link, Instant now);
  Instant turn(Instant now);
  // The loop did not turn for a while, so nothing heard until now is recent.
  void stalled(Instant now, Duration length);
  // Releases nothing more.
  void stop();

 private:
  bool below_min_copies() const { return !context_.view->takes_writes(); }
  Gate admits(bool write, Instant now) const;
  void release(Instant now);
  void ask_voters(Instant now);
  bool has_lost_the_voters(Instant now) const;
  bool accept(LinkId link, const wire::Offer& offer, Instant now);
  void close_inbound();
  Instant write_own_entries(Instant now);
  Instant move_slots(Instant now);
  Instant doubt_own_disk(Instant now);
  std::size_t copies_with(Room room) const;
  Instant hold_writes(Instant now);
  void trim(Instant now);
  void note_reader(Instant now);
  void mark_as_followed(Instant now);
  Offset tend_feeds(Instant now);
  feed::Watermark watermark(Round first) const;

  Context& context_;
  const Tenure tenure_;
  Rounds rounds_;
  Followers followers_;
  Layer layer_{context_, rounds_};
  WriteHold write_hold_;
  Offset write_limit_ = kNoWriteLimit;
  bool braked_ = false;  // The last turn left no room. If it left any, a move goes on though clients took it.
  std::uint64_t most_unconfirmed_ = context_.options.unconfirmed_bytes;
  Shortage shortage_ = Shortage::kNone;
  bool was_below_min_copies_;
  bool holds_lone_write_ = false;      // A reply that is held shows one.
  std::vector<NodeId> last_replicas_;  // Of the last View that had any.
  Round voters_asked_;
  Round voters_awaited_;          // The oldest that is being timed,
  Duration voters_wait_began_{};  // by the followers' clock.
  Instant abdicate_at_{};
  Instant log_wait_ = kNever;     // When the present wait for its own disk began,
  Duration log_wait_began_{};     // and that by the followers' clock.
  Instant given_up_on_{};         // When the last wait for its own disk that it gave up on began.
  Instant keep_backlog_until_{};  // For a copy that left and may come back.
  std::size_t in_sync_size_;

  SlotSet kept_slots_;  // Served or incoming, as of the last purge.
  SlotSet lost_slots_;  // Since then.
  bool purge_due_ = true;
  std::vector<std::weak_ptr<Export>> exports_;
  std::vector<std::weak_ptr<feed::Sender>> feeds_;
  Instant followed_until_{};
  std::optional<OutboundMove> outbound_;
  std::optional<InboundMove> inbound_;
  SourceDialler source_dialler_{context_};
  MoveId last_inbound_;  // A transfer's cargo is taken once.
};

}  // namespace quorate::replication
