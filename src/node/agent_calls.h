// The data thread's requests to the cluster agent, and who awaits their answers.
#pragma once

#include <functional>
#include <map>

#include "node/bus/bus.h"

namespace quorate::node {

class AgentCalls {
 public:
  using OnAnswer = std::function<void(cluster::Answer)>;

  explicit AgentCalls(Bus& bus) : bus_(bus) {}

  // Sends a verb of the administration API. `on_answer` runs in a later turn.
  void ask(std::string verb, std::string json, OnAnswer on_answer) {
    awaited_[++last_request_] = std::move(on_answer);
    bus_.request(last_request_, std::move(verb), std::move(json));
  }
  void answered(cluster::Answer answer) {
    if (const auto entry = awaited_.extract(answer.id)) entry.mapped()(std::move(answer));
  }

 private:
  Bus& bus_;
  std::map<cluster::RequestId, OnAnswer> awaited_;
  cluster::RequestId last_request_ = 0;
};

}  // namespace quorate::node
