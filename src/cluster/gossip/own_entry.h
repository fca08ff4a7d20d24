// Keeps this node's own entry true, and tells those who need to know when it changes.
#pragma once

#include "cluster/context.h"

namespace quorate::cluster {

class OwnEntry {
 public:
  explicit OwnEntry(Context& context) : context_(context), published_(context.self()) {}

  // Starts above every version that the folder's earlier runs are likely to have used.
  void begin(std::uint64_t saved_version);
  // Publishes again if Context::local has changed, or if news has put anything else in the entry's place.
  void refresh();
  void turn();

 private:
  enum class Audience { kNone, kConcerned, kEveryone };

  NodeEntry describe() const;

  Context& context_;
  NodeEntry published_;
  Audience owed_ = Audience::kEveryone;
  Instant next_broadcast_{};
  unsigned rivals_met_ = 0;
};

}  // namespace quorate::cluster
