// Records what users have done, among the node's lasting events.
#pragma once

#include <string_view>

#include "cluster/state/event.h"
#include "node/clients/sender.h"

namespace quorate::node {

class Bus;

// It may be kept until a late answer.
class Recorder {
 public:
  Recorder(Bus& bus, Sender sender) : bus_(bus), sender_(std::move(sender)) {}

  // `deed` is in the past tense. Whoever may read events sees it, so it must hold no secret, key or rule.
  void record(cluster::EventKind kind, std::string_view deed) const;

 private:
  Bus& bus_;
  Sender sender_;
};

}  // namespace quorate::node
