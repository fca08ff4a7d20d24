// Owns the table, saves it and the map, and holds back every answer that rests on them until they are synced
// (S10). Answers that arrive during one save share the next.
#pragma once

#include <vector>

#include "cluster/gossip/learner.h"
#include "cluster/paxos/acceptor_state.h"
#include "cluster/paxos/sure_time.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class AcceptorStore {
 public:
  AcceptorStore(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
                Learner& learner, EventLog& log)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log) {}

  // Fills the map from the folder. Returns this node's saved entry, with no shard unless it was in a cluster.
  std::optional<NodeEntry> load(const Files& files);

  const AcceptorState& table() const;  // For the map's roll.
  AcceptorState& edit();
  void note_ballot() { last_ballot_ = timers_.now(); }
  void save_map() { map_owed_ = true; }
  void save_map_if_changed() { map_owed_ |= learner_.unsaved().useful; }
  void answer_once_saved(const Sender& to, Message message);
  void saved(bool ok);
  void turn();
  std::optional<Files> take_save() { return std::exchange(save_, std::nullopt); }

  bool used_by(RunId run) const { return std::ranges::find(runs_, run) != runs_.end(); }
  // The folder holds all that this run has answered, and all that later ones have on the same host (R1).
  bool has_receipt_for(RunId run) const {
    return used_by(run) && std::ranges::find(runs_, run) <= std::ranges::find(runs_, receipt_.since);
  }
  // The folder may be an older one, so it speaks only for this run, whatever its receipt says.
  void disown_earlier_runs();
  Standing standing() const { return standing_; }  // Of the tables of the runs that have used the folder.
  void set_standing(Standing standing) { standing_ = standing; }
  std::uint64_t saves() const { return saves_; }
  bool knows_cluster() const { return map_.cluster && saved_cluster_ == map_.cluster; }
  bool idle() const { return !flight_ && !map_owed_ && !table_owed_; }
  // Its saves do not fail, and the folder names this run. CREATE may seat a run before that, and it then
  // keeps the seat while its first save is under way.
  bool can_vote() const { return !failing_ && (run_saved_ || map_.roll().seats_run(map_.id, map_.run)); }
  bool failing() const { return failing_; }
  Instant last_ballot() const { return last_ballot_; }  // That this seat took part in, for any shard.
  Duration latency() const;                             // Of a save, lately.
  // Its two phases may each wait behind another save, and a voter's disk may be slower than this one.
  Duration election_time() const { return 8 * latency(); }

 private:
  struct Held {
    Sender to;
    Header header;  // As it was when the answer was given: the roll may change meanwhile.
    Message message;
  };
  struct Flight {
    Instant began;
    std::vector<Held> answers;
    Receipt receipt;
  };

  bool check_receipt(const Files& files, const TableFile& votes);
  void follow_roll();
  void begin_save();
  std::string encode_map();
  void set_failing(bool failing);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  SureTime sure_time_{map_, timers_, learner_, log_};
  AcceptorState table_;
  std::vector<RunId> runs_;  // The latest first.
  Receipt receipt_;          // Of the last save.
  std::uint64_t generation_ = 0;
  std::uint64_t saves_ = 0;
  Standing standing_ = Standing::kUnsealed;
  bool map_owed_ = true;
  bool table_owed_ = true;
  bool failing_ = false;
  bool run_saved_ = false;
  std::optional<Files> save_;
  std::vector<Held> waiting_;
  std::optional<Flight> flight_;
  ClusterId written_cluster_;
  ClusterId saved_cluster_;
  Duration last_latency_{};
  Instant last_ballot_{};
  Instant retry_at_{};
  Instant lazy_save_at_ = kNever;
};

}  // namespace quorate::cluster
