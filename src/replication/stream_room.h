// The memory from which a follower that is not in sync pays for its stream, before it takes that in.
//
// Its primary has not asked whether the stream fits, and sends it as fast as the network goes. One turn can
// bring megabytes, one entry can be far larger, and a slow log keeps all that it has yet to write.
#pragma once

#include <cstdint>
#include <utility>

namespace quorate::replication {

// It sets no limit until the first measurement.
class StreamRoom {
 public:
  static constexpr std::int64_t kUnlimited = std::int64_t{1} << 60;

  // The process could take `free` bytes more, which may be negative. It already holds the `unapplied` stream.
  void measure(std::int64_t free, std::uint64_t unapplied) {
    left_ = free - (kCopies - 1) * static_cast<std::int64_t>(unapplied);
  }
  bool covers(std::size_t stream_bytes) const { return std::cmp_less_equal(kCopies * stream_bytes, left_); }
  void pay_for(std::size_t stream_bytes) { left_ -= kCopies * static_cast<std::int64_t>(stream_bytes); }

 private:
  // An entry is in the backlog, in the buffer that joins its chunks, and in the data at once.
  static constexpr int kCopies = 3;

  std::int64_t left_ = kUnlimited;
};

}  // namespace quorate::replication
