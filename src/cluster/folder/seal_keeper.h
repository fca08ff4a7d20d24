// Judges the folder that this run found, and only then seals it again and beats (F1 to F3).
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/folder/beat_inquiry.h"
#include "cluster/folder/beat_ledger.h"
#include "cluster/output.h"
#include "cluster/paxos/acceptor_store.h"

namespace quorate::cluster {

class SealKeeper {
 public:
  SealKeeper(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, EventLog& log,
             AcceptorStore& store, Duration restart_wait)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        log_(log),
        store_(store),
        inquiry_(map, timing, timers, outbox, restart_wait) {}

  void load(const FoundSeal& found, bool new_id);  // After the store has loaded.
  // For a folder that has never been judged: a seal that vouches for nothing, but tells it from its copies.
  std::optional<std::string> blank_seal() const;
  void on(const Sender& from, const Beat& beat);
  void on(const Sender& from, const LastBeat& last);
  void on(const replication::Status& status);
  void on(const replication::Logged& logged);
  void set_stopping(bool stopping) { stopping_ = stopping; }  // Then nothing waits for the next second.
  void give_last_beat() { stopping_ = changed_ = true; }
  void turn();
  std::optional<std::string> take_save() { return std::exchange(save_, std::nullopt); }
  void saved(bool ok);
  bool busy() const { return saving_ || (owes_save() && timers_.reached(retry_at_)); }

  Standing log_standing() const { return shown(state_.log); }
  // For a doubted log: how far its shard is known to have got, or nothing.
  Position known_committed() const {
    return log_standing() == Standing::kDoubted ? state_.logged.committed : Position();
  }
  // The log is doubted, and no save has yet tried to note that this copy began after that.
  bool resealing(CopyId copy) const {
    return map_.formed() && state_.log == Standing::kDoubted && noted_copy_ != copy;
  }
  // How far the stream had got by a beat that the folder lacks, and that came only after its verdict (F6).
  std::optional<Position> take_missed() { return std::exchange(missed_, std::nullopt); }

 private:
  Standing shown(Standing saved) const;
  bool lacks(const LastBeat& last) const;
  void doubt(std::string_view why);
  void doubt_log();
  void check_length(const replication::Status& status);
  void conclude();
  void redeem();
  bool owes_save() const;
  bool save_is_due();
  void send_beat();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  EventLog& log_;
  AcceptorStore& store_;
  BeatLedger ledger_{map_, outbox_};
  BeatInquiry inquiry_;
  SealState state_;
  CopyId running_copy_;
  CopyId noted_copy_;   // By the last save that has ended.
  CopyId noting_copy_;  // By the one that is out.
  std::uint64_t found_beat_ = 0;
  std::vector<RunOfBeats> found_runs_;  // With this run at their end.
  std::set<NodeId> passed_over_;        // Keepers that are owed a beat once they have answered.
  bool needs_match_ = false;  // The files' times have changed, and no other node has shown a matching beat.
  bool doubted_ = false;      // By this run.
  bool judged_ = false;       // Enough nodes have answered.
  bool has_logged_ = false;   // This run has led or followed.
  bool stopping_ = false;
  bool verdict_unsaved_ = true;
  bool changed_ = true;     // The folder, since the last beat.
  std::size_t untold_ = 0;  // The keepers that have had no beat since it last changed.
  std::size_t told_ = 0;    // Beats sent to any keeper, which says whose turn is next.
  std::uint64_t table_saves_ = 0;
  Instant save_at_ = kNever;
  Instant retry_at_{};
  std::optional<Position> missed_;
  std::optional<std::string> save_;
  bool saving_ = false;
  std::optional<Beat> beat_;  // In that save.
};

}  // namespace quorate::cluster
