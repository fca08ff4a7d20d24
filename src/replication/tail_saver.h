// Has the Host set a tail aside, if its shard has gone on without any of its writes (L7). The tail is pinned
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
  Tenure compared_with() const { return compared_ == context_.copy.tail().id() ? compared_with_ : Tenure(); }

 private:
  void compare();
  void save(const SlotSet& slots);

  Context& context_;
  Logger& logger_;
  std::optional<OverruledTail> saving_;
  std::optional<TailReader> reader_;  // Here, since the Host may outlive the Disk.
  CopyId saved_;
  CopyId laid_;  // By the last recovery that overruled the tail, which has so kept its writes (L9).
  CopyId compared_;
  Tenure compared_with_;
};

}  // namespace quorate::replication
