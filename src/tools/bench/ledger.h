// What one key may hold, given the writes that were sent and answered. A rule here never rejects a
// linearizable history; it can miss a fault among writes that overlap each other.
#pragma once

#include <algorithm>
#include <cstdint>

namespace quorate::tools::bench {

// A value that each write replaces with the next version.
class Register {
 public:
  struct Write {
    std::uint32_t version;
    std::uint32_t supersedes_below;  // Every earlier version had its answer before this one was sent.
  };

  Write begin_write() {
    ++issued_;
    if (unanswered_++ == 0) overlap_start_ = issued_;
    return {issued_, overlap_start_};
  }
  void acknowledged(Write write) { least_ = std::max(least_, write.supersedes_below); }
  void end_write() { --unanswered_; }  // Whatever its outcome.

  // A read sent now must see a version from least() on, or one whose outcome is unknown.
  std::uint32_t least() const { return least_; }
  std::uint32_t issued() const { return issued_; }

 private:
  std::uint32_t issued_ = 0;
  std::uint32_t least_ = 0;
  std::uint32_t overlap_start_ = 0;
  std::uint32_t unanswered_ = 0;
};

// A number that each write raises by one.
struct Counter {
  std::uint32_t most = 0;   // The increments that may have happened.
  std::uint32_t least = 0;  // The highest value seen.
};

}  // namespace quorate::tools::bench
