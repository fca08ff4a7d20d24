// Redis's names for what a command has done to a key.
#pragma once

#include <absl/container/inlined_vector.h>

#include "commands/call.h"
#include "keyspace/effects.h"

namespace quorate::commands {

struct KeyEvent {
  char event_class;  // Its letter in notify-keyspace-events.
  std::string_view name;
};
using KeyEvents = absl::InlinedVector<KeyEvent, 2>;

// Redis sends the events of a command that has kMovesData in this order, and not in that of its effects.
int place_of(std::string_view event);

// The events for one effect of a command that has just run. `first` says that the key has had none yet.
KeyEvents events_for(const Call& call, std::string_view key, keyspace::EffectCode code, bool first);

}  // namespace quorate::commands
