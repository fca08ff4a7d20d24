// A node's figures in Prometheus's text format. docs/monitoring.md lists them.
#pragma once

#include <string>

namespace quorate::node {

class Server;

// The number of series does not depend on the size of the cluster.
std::string metrics(Server& server);

}  // namespace quorate::node
