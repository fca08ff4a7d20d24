#include "sim/history.h"

#include <algorithm>

namespace quorate::sim {

Execution History::execute(NodeNumber node, Epoch epoch, Slot slot, bool write, Value found) {
  const Write& source = writes_.at(found.last);
  if (found != source.value || (found.last != 0 && source.slot != slot)) {
    stage_.violate("a value that no write produced",
                   fmt::format("n{} holds {} writes in slot {}, ending in w{}, which made {}", node,
                               found.length, slot, found.last, source.value.length));
  }
  Value value = found;
  if (write) {
    value = found.plus(static_cast<WriteId>(writes_.size()));
    writes_.push_back({slot, found.last, value, stage_.now()});
  }
  const Key& key = keys_[slot];
  const Epoch newest = key.servers.empty() ? Epoch() : key.servers.rbegin()->first;
  return {slot, write, node, epoch, value, stage_.now(), key.branch.size(), newest};
}

void History::answer(const Execution& command) {
  ++answers_;
  Key& key = keys_[command.slot];
  if (command.value.length - (command.write ? 1 : 0) < command.length_known) {
    stage_.violate(command.write ? "an acknowledged write was lost" : "a stale read",
                   fmt::format("n{} answered from {} writes in slot {}, after clients had seen {}",
                               command.node, command.value.length, command.slot, command.length_known));
  }
  extend_branch(key, command);
  if (command.epoch < command.epoch_known) {
    stage_.violate("an older epoch was not refused",
                   fmt::format("n{} served slot {} in epoch {}, after epoch {}", command.node, command.slot,
                               command.epoch.value, command.epoch_known.value));
  }
  const NodeNumber server = key.servers.try_emplace(command.epoch, command.node).first->second;
  if (server != command.node) {
    stage_.violate("two nodes served one epoch",
                   fmt::format("n{} and n{}, slot {}, epoch {}", server, command.node, command.slot,
                               command.epoch.value));
  }
  if (command.write) key.last_write = std::max(key.last_write, command.at);
}

void History::extend_branch(Key& key, const Execution& command) {
  const std::size_t shared = std::min<std::size_t>(key.branch.size(), command.value.length);
  key.branch.resize(std::max<std::size_t>(key.branch.size(), command.value.length));
  WriteId write = command.value.last;
  for (std::size_t length = command.value.length; length > shared; --length) {
    if (writes_[write].refused)
      stage_.violate("a refused write took effect", fmt::format("w{} of slot {}", write, command.slot));
    key.branch[length - 1] = std::exchange(write, writes_[write].previous);
  }
  if (shared > 0 && key.branch[shared - 1] != write) {
    stage_.violate("an acknowledged write was lost",
                   fmt::format("n{} answered with w{} as write {} of slot {}, where clients had seen w{}",
                               command.node, write, shared, command.slot, key.branch[shared - 1]));
  }
}

void History::refuse(const Execution& command) {
  if (command.write) writes_[command.value.last].refused = true;
}

void History::make_durable(const Execution& command) {
  Key& key = keys_[command.slot];
  key.durable = std::max<std::size_t>(key.durable, command.value.length);
}

void History::make_logged(const Execution& command, Offset anchor) {
  Key& key = keys_[command.slot];
  key.logged = std::max<std::size_t>(key.logged, command.value.length);
  key.anchor = anchor;
}

void History::accept_loss(const SlotSet& slots, bool keep_durable, std::optional<Offset> laid) {
  accepted_loss_ = true;
  for (auto& [slot, key] : keys_) {
    if (!slots.contains(slot)) continue;
    if (!keep_durable) key.durable = key.logged = laid == key.anchor ? key.logged : 0;
    key.branch.resize(key.durable);
  }
}

}  // namespace quorate::sim
