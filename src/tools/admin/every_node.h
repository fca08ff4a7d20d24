// A connection to each node of a cluster, for a change that all of them must take. They are opened first and
// kept, since the change may be to the very password with which they logged in.
#pragma once

#include <optional>
#include <vector>

#include "tools/admin/session.h"

namespace quorate::tools {

class EveryNode {
 public:
  struct Node {
    Address address;
    bool failed = false;                   // As the cluster has it. It may answer all the same.
    std::optional<client::Client> client;  // None once it has not answered.
    std::string trouble;                   // Why it has no client, or its last error.
    resp::Reply reply;                     // To the last request.

    bool obeyed() const { return client && trouble.empty(); }
  };

  explicit EveryNode(const Session& session);

  // Sends it to each node that still has a connection. Returns how many took it.
  std::size_t ask(const client::Command& command);
  // Of the node that the operator named. Throws client::Error.
  resp::Reply ask_first(const client::Command& command);

  const std::vector<Node>& nodes() const { return nodes_; }
  // A line for each of the first few that did not take the last request, and then their number.
  std::string troubles() const;

 private:
  std::vector<Node> nodes_;
};

}  // namespace quorate::tools
