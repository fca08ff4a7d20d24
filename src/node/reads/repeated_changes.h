// redis-py sends a change of functions to each primary in turn. If one sends it back for the map (see
// LostSlots), it begins again with the first, and an error there would keep the change from the rest. So a
// repeat succeeds, but only while some other primary has refused that change and has not run it since. Any
// other repeat fails, as with Redis.
#pragma once

#include "node/reads/line.h"
#include "serving/router.h"

namespace quorate::node::reads {

class RepeatedChanges {
 public:
  RepeatedChanges(Lines& lines, commands::Executor& executor, const serving::Router& router)
      : lines_(lines), executor_(executor), router_(router) {}

  // Empty if the request is to run now. Otherwise it is offered again once the other primaries have answered.
  LateAnswer ask(Connection& client, const commands::Prepared& request, Instant now);

 private:
  Lines& lines_;
  commands::Executor& executor_;
  const serving::Router& router_;
};

}  // namespace quorate::node::reads
