// The verbs of docs/admin-api.md that are answered at once. Each throws Refused for a bad request.
#pragma once

#include "cluster/admin/json.h"
#include "cluster/admin/roll_call.h"
#include "cluster/context.h"

namespace quorate::cluster {

Json describe_node(const Context& context, bool saved);
Json describe_cluster(const Context& context, const RollCall* failed_call = nullptr);
Json describe_events(const Context& context, const Json& request);
Json create_cluster(Context& context, const Json& request);
Json drain_nodes(Context& context, const Json& request);
Json forget_node(Context& context, const Json& request);
Json reshard(Context& context, const Json& request);

}  // namespace quorate::cluster
