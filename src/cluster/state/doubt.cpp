#include "cluster/state/doubt.h"

#include "base/testing.h"

namespace quorate::cluster {

bool in_question(const Map& map, const Record& record) {
  return !map.roll().vouches_for(record) && !QUORATE_BROKEN("R5_live");
}

bool copies_must_end(const Map& map, const Record& record) {
  if (map.is_exposed(record)) return true;
  return in_question(map, record) &&
         (map.live_copies(record) < record.in_sync.size() || record.open_to_outsiders());
}

}  // namespace quorate::cluster
