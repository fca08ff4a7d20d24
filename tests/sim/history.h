// What clients have been told, checked reply by reply against the first three promises.
//
// Every write extends the value that it found, so a key's values form a tree. The key is linearizable, and
// has lost nothing, exactly if all replies lie on one branch and none is older than a reply that came before
// its command ran.
#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "sim/lists.h"
#include "sim/stage.h"

namespace quorate::sim {

// A command that has run, and whose reply is held.
struct Execution {
  Slot slot = 0;
  bool write = false;
  NodeNumber node = 0;
  Epoch epoch;
  Value value;  // What it read, or left.
  Instant at;
  std::size_t length_known = 0;  // What replies had shown when it ran.
  Epoch epoch_known;
};

class History {
 public:
  explicit History(Stage& stage) : stage_(stage) {}

  // For a write, the result's `value.last` is its new id.
  Execution execute(NodeNumber node, Epoch epoch, Slot slot, bool write, Value found);
  void answer(const Execution& command);
  void abandon(const Execution& command) { writes_in_doubt_ += command.write ? 1 : 0; }
  // The client was told that it did not happen, so no reply may ever show it.
  void refuse(const Execution& command);
  // The value is on the disk of every in-sync copy, so that even an accepted loss must keep it.
  void make_durable(const Execution& command);
  // The write was acknowledged under a logger whose tail has images from that anchor on.
  void make_logged(const Execution& command, Offset anchor);
  // An operator has accepted that the slots may go back. The next reply of each says to where. They keep
  // what was logged, if the tail from the anchor `laid` is to be laid.
  void accept_loss(const SlotSet& slots, bool keep_durable, std::optional<Offset> laid = {});
  bool has_accepted_loss() const { return accepted_loss_; }

  const Value& result_of(WriteId write) const { return writes_.at(write).value; }
  Instant time_of(WriteId write) const { return writes_.at(write).at; }
  bool agrees_with_answers(Slot slot, const Value& value) const {
    const std::vector<WriteId>& branch = keys_.at(slot).branch;
    return value.length > branch.size() || branch.at(value.length - 1) == value.last;
  }
  std::size_t length(Slot slot) { return keys_[slot].branch.size(); }
  // When the last acknowledged write to the slot ran.
  Instant last_write(Slot slot) { return keys_[slot].last_write; }
  std::uint64_t writes_in_doubt() const { return writes_in_doubt_; }
  std::uint64_t answers() const { return answers_; }

 private:
  struct Write {
    Slot slot = 0;
    WriteId previous = 0;
    Value value;
    Instant at;
    bool refused = false;
  };
  struct Key {
    std::vector<WriteId> branch;  // The longest value in any reply.
    std::size_t durable = 0;
    std::size_t logged = 0;
    Offset anchor;  // Of the tail that has those.
    std::map<Epoch, NodeNumber> servers;
    Instant last_write;
  };

  void extend_branch(Key& key, const Execution& command);

  Stage& stage_;
  std::vector<Write> writes_{1};
  std::map<Slot, Key> keys_;
  std::uint64_t answers_ = 0;
  std::uint64_t writes_in_doubt_ = 0;
  bool accepted_loss_ = false;
};

}  // namespace quorate::sim
