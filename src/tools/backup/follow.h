// A backup that goes on saving every change, so that any moment can be restored.
#pragma once

#include "base/slots.h"
#include "tools/backup/backup.h"
#include "tools/backup/times.h"

namespace quorate::tools {

struct FollowOptions {
  SlotSet slots = SlotSet::all();  // This process's share.
  Millis keep = 0;
  Millis base_every = 0;
};

// Goes on from what the folder has, prints its lag, and returns after a signal.
void follow(const BackupJob& job, const FollowOptions& options);

}  // namespace quorate::tools
