// A node's copy of a shard, in whichever role the chosen records give it. A plain state machine for the data
// thread: it has no socket, clock or thread. The references that it is given must outlive it.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "replication/control.h"
#include "replication/dataset.h"
#include "replication/disk.h"
#include "replication/export.h"
#include "replication/feed/marks.h"
#include "replication/gate.h"
#include "replication/host.h"
#include "replication/options.h"
#include "replication/standing.h"
#include "replication/stats.h"

namespace quorate::feed {
class Sender;
struct Request;
}  // namespace quorate::feed

namespace quorate::replication {

class ShardCopy {
 public:
  using Gate = replication::Gate;

  ShardCopy(NodeId node, const Options& options, Dataset& dataset, Disk& disk, Host& host,
            std::uint64_t seed);
  ~ShardCopy();

  // ---- Events ----

  void order(Order order, Instant now);
  // Bytes from any link, accepted or connected. Returns how many it consumed: all but less than a frame,
  // which is 1 MiB at most. The caller passes the rest again when more has come.
  std::size_t received(LinkId link, std::string_view bytes, Instant now);
  void link_closed(LinkId link, Instant now);
  // Called at the end of every turn of the loop, before sockets are flushed, and when the disk signals.
  // Returns when it wants the next turn.
  Instant turn(Instant now);

  // Keeps a primary's rounds at least this far apart.
  void set_pace(Duration pace);
  // What the loop may sleep through.
  Rest rest() const;

  // ---- Commands ----

  // The cluster's time in milliseconds, with which a primary marks its stream. It is read after the requests
  // that it dates have come. Zero leaves the stream without marks.
  void set_time(std::int64_t time);
  void set_time_doubt(std::optional<feed::Doubt> doubt);  // The marks state it.
  // Asked before a command runs. `slot` is empty for one that has no key but touches data.
  Gate gate(std::optional<Slot> slot, bool write, Instant now);
  Shortage shortage() const;  // None unless it leads.
  void set_short_of_memory(bool is_short);
  // The node's memory can hold no more data. A load then pauses, and a follower that is not in sync stops.
  void set_outgrown(bool outgrown);
  // Until the next call, a follower that is not in sync takes in only as much stream as fits in this.
  void set_free_memory(std::int64_t bytes);
  bool loading() const;  // From its own disk.
  std::size_t backlog_bytes() const;
  // Lowers Options::backlog_bytes, or raises it again. A quarter always stays, which is twice what a Brake
  // allows.
  void allow_backlog(std::size_t bytes);
  // Whether any of these keys has a write that no reply may show yet (N10).
  bool has_lone_writes(const Footprint& among = {}) const;
  // Takes the entries of the commands that just ran, which are none for plain reads. It must come before any
  // other call but gate(). Their replies wait until Host::release passes the barrier.
  Barrier executed(std::string_view entries, const Footprint& keys = {});
  // A client needs only this barrier to be passed. If that takes no new sync, the round is confirmed ahead of
  // its own.
  void awaited(const Barrier& barrier);

  // The newest View, or null. A primary serves its slots under its epoch.
  const View* view() const;
  bool leading() const;
  // The followers that have kept a primary from confirming for so long that a ballot should have ended it.
  // Then it is probably cut off and deposed. Otherwise there are none.
  std::vector<NodeId> out_of_reach(Instant now) const;
  // Asks every in-sync copy to sync all that has run. That is done when synced() reaches the result, if the
  // tenure has not ended.
  Offset request_sync();
  Offset synced() const;
  // A primary's stream: its end, how much of it is committed and no lone write, and whether it has come
  // through that place. They give zero or false unless it leads.
  Position end() const;
  Offset committed() const;
  bool has_passed(Position place) const;
  // The served slots, for a backup. Null unless leading.
  std::shared_ptr<Export> begin_export();
  std::shared_ptr<Export> export_changes(Position from);
  std::shared_ptr<feed::Sender> begin_feed(ClusterId cluster, const feed::Request& request);
  // Changes what this node asks its shard's record to say.
  void ask_for(AckAfter rule);
  // Starts a compaction of the log as soon as one can start.
  void compact();
  Stats stats() const;

  // ---- Users ----

  // A digest of the cluster's users, as a primary uses them or a follower has saved them. A follower is
  // admitted, and slots are taken in, only with the same as the primary's. So no copy can come to serve a
  // slot with older users.
  std::uint64_t users() const;
  void set_users(std::uint64_t digest);
  // Those that only copies with this one's users, or later ones, can serve from now on. None unless leading.
  SlotSet slots_with_own_users() const;

  // ---- A pair of clusters ----

  // A follower takes it from its primary's batches. At a primary, the caller sets it.
  Standing& standing();

  // ---- Stopping ----

  // Stops for good and marks the log as complete. Keep turning until stopped().
  void shut_down();
  bool stopped() const;

 private:
  class Roles;
  std::unique_ptr<Roles> roles_;
};

}  // namespace quorate::replication
