// Administration that outlasts any one node: when the node in use fails, it turns to another of the cluster.
#pragma once

#include <optional>

#include "tools/admin/admin.h"

namespace quorate::tools {

std::vector<Address> live_nodes(const Json& status);
// Throws std::runtime_error if the cluster of this STATUS is below the lowest level. A Session checks that.
void require_spoken_level(const Json& status);

class Session {
 public:
  // Throws RefusedError or ConnectionError if that first node does not give its STATUS.
  Session(const Address& address, client::Access access);

  // The request must be safe to repeat. Throws RefusedError, or ConnectionError once every node has failed.
  Json ask(const std::string& verb, const Json& arguments = nullptr);

  // Turns to a node that reaches the voters, and returns its STATUS. What any other node says may be old.
  // Throws std::runtime_error if it finds none in that time.
  const Json& refresh(Duration patience);

  // The STATUS from when the session began or was last refreshed, and the nodes that had not failed at first.
  const Json& status() const { return status_; }
  const std::vector<Address>& nodes() const { return nodes_; }
  const client::Access& access() const { return access_; }
  // An address may pass to another cluster's node at any time. This access refuses to connect to such a node.
  client::Access bound_access() const;

 private:
  client::Access access_;
  std::optional<client::Client> client_;
  Json status_;
  std::vector<Address> nodes_;
  std::size_t next_ = 0;
};

}  // namespace quorate::tools
