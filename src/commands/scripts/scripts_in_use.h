// The scripts that clients have lately called by their hashes at this node, which eviction passes over. Those
// clients no longer send the body.
#pragma once

#include <utility>

#include "commands/string_map.h"

namespace quorate::commands {

class ScriptsInUse {
 public:
  // It holds at least this many of the latest, and at most twice as many.
  static constexpr std::size_t kLatest = 1024;

  void note(std::string_view sha) {
    if (newer_.contains(sha)) return;
    if (newer_.size() == kLatest) older_ = std::exchange(newer_, {});
    newer_.emplace(sha);
  }
  bool contains(std::string_view sha) const { return newer_.contains(sha) || older_.contains(sha); }

 private:
  StringSet newer_;
  StringSet older_;
};

}  // namespace quorate::commands
