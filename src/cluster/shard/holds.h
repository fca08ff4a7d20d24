// The one Hold that the agent may have on its copy: to mark the log before claiming to be alone (S14), or to
// drain a primary for a planned hand-over.
#pragma once

#include <optional>

#include "cluster/context.h"

namespace quorate::cluster {

class Holds {
 public:
  explicit Holds(Context& context) : context_(context) {}

  // Asks for the mark if that has not been done. Returns its id once it is synced.
  replication::HoldId mark_alone();
  // Starts to drain for this heir, or tells it that the drain is done. Another heir is ignored meanwhile.
  void yield_to(const NodeId& heir, const Record& record);
  void on(const replication::Held& held);

  // `in_use`: a claim may still name the mark. Call it after Home has sent the newest View.
  void review(const Record* record, bool in_use);
  bool yielding() const { return hold_ && hold_->kind == replication::Hold::Kind::kHandOver; }
  // The heir was told, and has not taken over. Only a later chosen record can end the hold now.
  bool yield_overdue() { return yielding() && hold_->held && context_.due(hold_->deadline); }

 private:
  struct Active {
    replication::Hold::Kind kind;
    replication::HoldId id;
    Epoch epoch;
    Tenure tenure;
    NodeId heir;
    Instant deadline;
    bool held = false;
  };

  void begin(replication::Hold::Kind kind, const NodeId& heir);

  Context& context_;
  std::optional<Active> hold_;
};

}  // namespace quorate::cluster
