// The restores that a shard has begun and not ended. Their slots hold only part of their keys, and so are not
// served. The list is a key of the library slot, so that every later primary has it too.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/slots.h"

namespace quorate::keyspace {

class Restores {
 public:
  static constexpr std::string_view kKey = "r";

  // From that key's value, which is empty if it is absent.
  explicit Restores(std::string_view value = {});

  const std::string& value() const { return value_; }
  const SlotSet& slots() const { return slots_; }
  const SlotSet* slots_of(std::string_view token) const;
  // The key's value once that restore has exactly those slots. Another that had any of them can no longer
  // end, so what else it had stays withheld until a later one takes it. A recovered copy can bring back
  // a restore of slots that the shard no longer owns, which no later one could take, so they are left out.
  std::string value_with(std::string_view token, const SlotSet& slots, const SlotSet& owned) const;

 private:
  struct Restore {
    std::string token;
    SlotSet slots;

    QUORATE_FIELDS(token, slots)
  };

  std::string value_;
  std::vector<Restore> restores_;
  SlotSet slots_;
};

}  // namespace quorate::keyspace
