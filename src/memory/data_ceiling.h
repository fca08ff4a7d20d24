// How much data a process can hold before the kernel would kill it.
//
// Clients' writes are refused well before that. But data that comes from a disk or a primary was let in under
// another limit, which may have been larger.
#pragma once

#include <algorithm>
#include <cstdint>

namespace quorate::memory {

class DataCeiling {
 public:
  // `room` is what the process could still take when it held that much data. It may be negative.
  void measure(std::int64_t data, std::int64_t room) {
    if (room >= 0 || data < fitted_) fitted_ = data;
    // A copy that hardly grows is not the cause of a shortage, and its shard may need it to delete keys.
    ceiling_ = std::max(data + room, fitted_ + kSlightGrowth);
  }
  bool is_passed_by(std::int64_t data) const { return data > ceiling_; }

 private:
  static constexpr std::int64_t kSlightGrowth = 1 << 20;

  std::int64_t fitted_ = 0;
  std::int64_t ceiling_ = INT64_MAX;
};

}  // namespace quorate::memory
