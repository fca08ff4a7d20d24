#include "cluster/healing/appointments.h"

namespace quorate::cluster {

void Appointments::watch() {
  if (map_.level() >= kThirdProtocolLevel) return;
  for (const Record& record : map_.active_records()) {
    Lead& lead = leads_[record.shard()];
    if (lead.tenure == record.tenure) continue;
    // One that was deposed and has rejoined is named with a later version of its entry, or as a new copy.
    const NodeEntry* old =
        std::ranges::count(record.in_sync, lead.primary) > 0 ? map_.node(lead.primary.node) : nullptr;
    const bool appointed = old && old->staying() && !lead.directed;
    lead = {record.tenure, record.primary(), false, appointed ? timers_.now() + timing_.shun_for : Instant()};
  }
}

Instant Appointments::stays_until(const Record& record) const {
  if (record.appointed) return kNever;
  const auto lead = leads_.find(record.shard());
  return lead != leads_.end() && lead->second.tenure == record.tenure ? lead->second.stays_until : Instant();
}

}  // namespace quorate::cluster
