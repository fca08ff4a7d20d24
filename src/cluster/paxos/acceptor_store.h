// Owns the table, saves it and the map, and holds back every answer that rests on them until they are synced
// (S10). Answers that arrive during one save share the next.
#pragma once

#include <vector>

#include "cluster/context.h"
#include "cluster/paxos/acceptor_state.h"

namespace quorate::cluster {

class AcceptorStore {
 public:
  explicit AcceptorStore(Context& context) : context_(context) {}

  // Fills the map from the folder. Returns the version of this node's saved entry.
  std::uint64_t load(const Files& files);

  const AcceptorState& table();  // For the map's roll.
  AcceptorState& edit();
  void save_map() { map_owed_ = true; }
  void answer_once_saved(const Sender& to, Message message);
  void saved(bool ok);
  void turn();

  bool used_by(RunId run) const { return std::ranges::find(runs_, run) != runs_.end(); }
  bool knows_cluster() const { return context_.map.cluster && saved_cluster_ == context_.map.cluster; }
  bool idle() const { return !flight_ && !map_owed_ && !table_owed_; }
  bool failing() const { return failing_; }
  Duration latency() const;  // Of a save, lately.

 private:
  struct Held {
    Sender to;
    Header header;  // As it was when the answer was given: the roll may change meanwhile.
    Message message;
  };
  struct Flight {
    Instant began;
    std::vector<Held> answers;
  };

  void begin_save();
  std::string encode_map();
  void set_failing(bool failing);

  Context& context_;
  AcceptorState table_;
  std::vector<RunId> runs_;
  std::uint64_t generation_ = 0;
  bool map_owed_ = true;
  bool table_owed_ = true;
  bool failing_ = false;
  std::vector<Held> waiting_;
  std::optional<Flight> flight_;
  ClusterId written_cluster_;
  ClusterId saved_cluster_;
  Duration last_latency_{};
  Instant retry_at_{};
  Instant lazy_save_at_ = kNever;
};

}  // namespace quorate::cluster
