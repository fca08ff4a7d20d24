// Has the Host set a tail aside, if a recovery has overruled any of its writes (L7). The tail is pinned
// meanwhile, so nothing drops, replaces or compacts it.
#pragma once

#include <optional>

#include "replication/logger.h"
#include "replication/tail_reader.h"

namespace quorate::replication {

class TailSaver {
 public:
  TailSaver(Context& context, Logger& logger) : context_(context), logger_(logger) {}

  void on(const TailRevived& revived);
  bool turn();  // True if it has just let the tail go.

 private:
  Context& context_;
  Logger& logger_;
  std::optional<OverruledTail> saving_;
  std::optional<TailReader> reader_;  // Here, since the Host may outlive the Disk.
  CopyId saved_;
};

}  // namespace quorate::replication
