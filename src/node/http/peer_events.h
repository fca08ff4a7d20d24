// Fetches another node's EVENTS over a link. The steps of a failover are logged by the nodes that took them,
// and a browser can reach only the node that served its page.
#pragma once

#include <functional>
#include <map>

#include "cluster/output.h"
#include "node/agent_calls.h"
#include "node/links/links.h"

namespace quorate::node {

class PeerEvents final : LinkUser {
 public:
  using OnAnswer = std::function<void(cluster::Answer)>;

  PeerEvents(Links& links, AgentCalls& agent);

  void ask_own(std::int64_t since_us, OnAnswer on_answer);
  // Calls `on_answer` once, unless the peer stays silent and the question is dropped for a later one.
  void ask(const Address& peer, std::int64_t since_us, OnAnswer on_answer);

 private:
  static constexpr std::size_t kMaxQuestions = 64;

  std::size_t on_link_input(LinkId link, std::string_view bytes) override;
  void on_link_closed(LinkId link) override { conclude(link, {.text = "that node does not answer"}); }
  void conclude(LinkId link, cluster::Answer answer);

  Links& links_;
  AgentCalls& agent_;
  std::map<LinkId, OnAnswer> questions_;  // Oldest first.
};

}  // namespace quorate::node
