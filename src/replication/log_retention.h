// Whether a copy keeps the log that its snapshots have replaced, for a copy of its shard that is away. Every
// copy does, since any may be the primary when that one returns.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/ids.h"

namespace quorate::replication {

class LogRetention {
 public:
  // How many copies the shard lacks, now that its stream ends at `end`.
  void count_absent(std::size_t absent, Offset end) {
    if (absent > std::exchange(absent_, absent)) left_at_ = end;
    if (absent == 0) give_up();
  }
  // Until another copy leaves. The log's oldest part is what an absent copy needs first.
  void give_up() { left_at_.reset(); }

  bool keeps() const { return left_at_.has_value(); }
  // By the copy that left last.
  std::uint64_t missed(Offset end) const { return left_at_ && end > *left_at_ ? end - *left_at_ : 0; }

 private:
  std::size_t absent_ = 0;
  std::optional<Offset> left_at_;
};

}  // namespace quorate::replication
