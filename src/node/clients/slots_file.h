// The file in which release 0.3.1 noted a node's slots until the records named their leaders. Some map may
// still name the node as the primary of those slots. See LostSlots.
#pragma once

#include <filesystem>

#include "base/slots.h"

namespace quorate::node {

// Throws std::system_error if the file cannot be read. A damaged one counts as all slots.
SlotSet read_slots_file(const std::filesystem::path& folder);

}  // namespace quorate::node
