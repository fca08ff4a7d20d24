// The file in which a node notes the slots for which some map may name it as the primary, so that its later
// runs can cover them. See LostSlots.
#pragma once

#include <filesystem>

#include "base/slots.h"
#include "net/errands.h"

namespace quorate::node {

class SlotsFile {
 public:
  // Throws std::system_error if the file cannot be read. A damaged one counts as all slots.
  SlotsFile(std::filesystem::path folder, net::Errands& errands);

  const SlotSet& saved() const { return saved_; }
  // Adds them to the file in the background. Call it now and then, since a save may fail.
  void add(const SlotSet& slots);

 private:
  const std::filesystem::path folder_;
  net::Errands& errands_;
  SlotSet saved_;
  bool saving_ = false;
};

}  // namespace quorate::node
