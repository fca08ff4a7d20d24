// A gateway in front of a local cluster, for as long as the object lives.
#pragma once

#include "tools/local/local_cluster.h"

namespace quorate::tools {

class LocalGateway {
 public:
  // Returns once it listens, or throws std::runtime_error. Its log is gateway-PORT.log in the cluster's
  // folder.
  LocalGateway(LocalCluster& cluster, const Address& address);
  LocalGateway(const LocalGateway&) = delete;
  ~LocalGateway();

 private:
  pid_t pid_;
};

}  // namespace quorate::tools
