// One shard of a source and one of its standby. A test carries the feed between them by hand.
#pragma once

#include "keyspace/mirror.h"

namespace quorate::standby {

inline constexpr Side kStandbySide{1}, kSourceSide{3};

class Pair {
 public:
  // The standby has finished its first copy.
  explicit Pair(Mirror::Limits limits = {});

  feed::Batch write(std::string_view key, std::string_view value = "1");  // At the source.
  std::vector<feed::Batch> copy_of(const SlotSet& slots);
  Mirror::Taken deliver(const feed::Batch& batch);
  // Serves every copy that the standby asks for, and calls `look` after each batch. False if there is no end.
  bool serve_copies(const std::function<void()>& look = [] {});
  void restart();
  bool take(Step step);  // At the standby. It leaves the Mirror running.

  bool has(std::string_view key) const { return standby.peek(key_slot(key), key) != nullptr; }

  keyspace::Keyspace source, standby;
  feed::Cursor cursor{ClusterId(8)};  // The end of the source's stream.
  Offset end;                         // Of the standby's stream.
  std::optional<Mirror> mirror;

 private:
  const Mirror::Limits limits_;
};

}  // namespace quorate::standby
