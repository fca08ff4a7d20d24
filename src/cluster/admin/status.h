// NODE, STATUS and EVENTS: what this node knows. Each throws Refused for a bad request.
#pragma once

#include "cluster/admin/json.h"
#include "cluster/admin/roll_call.h"
#include "cluster/runtime/event_log.h"
#include "cluster/state/local_map.h"

namespace quorate::cluster {

Json describe_node(const LocalMap& map, const replication::Status& status, const std::string& why_not_ready);
Json describe_cluster(const LocalMap& map, bool isolated, const RollCall* failed_call = nullptr);
Json describe_events(const EventLog& log, const Json& request);

}  // namespace quorate::cluster
