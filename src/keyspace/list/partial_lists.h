// Rewrites the end of a stream so that it can be applied without the data that came before it. A list's
// effects go by position, so one that was meant for an older element would remove or replace a newer one.
//
// The result keeps every element that the real list may still have. It cannot tell when pops have used up the
// older elements, so it may also keep some that were removed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <string>
#include <string_view>

#include "keyspace/effects.h"

namespace quorate::keyspace {

class PartialLists {
 public:
  // Takes the next whole entries, and appends what they become.
  void rewrite(std::string_view entries, std::string& out);

 private:
  struct Known {
    bool whole = false;                  // These entries have made the list.
    std::array<std::uint64_t, 2> own{};  // Otherwise, how many at each end they are sure to have pushed.
  };

  void rewrite_effect(EntryWriter& out, Slot slot, std::string_view key, EffectCode code,
                      std::string_view operands);
  static void rewrite_for_part(Recorder out, Known& list, EffectCode code, std::string_view operands);

  absl::flat_hash_map<std::string, Known> lists_;
};

}  // namespace quorate::keyspace
