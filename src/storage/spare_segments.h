// Segments that a snapshot has replaced, kept so that the log can write over them. That needs no zeros ahead
// of the log, no new space and no journal commit. It is safe from any thread.
//
// A spare's old blocks keep their checksums. But they all lie earlier in the log than the segment that it
// becomes, so none continues the log or calls any of it synced.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "storage/options.h"
#include "storage/segments.h"

namespace quorate::storage {

class SpareSegments {
 public:
  SpareSegments(FileSystem& files, const Options& options, RingId ring);

  std::uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }
  // It starts at zero. True if trim() has just become due.
  bool set_limit(std::uint64_t bytes);

  // Keeps or removes each of them. This and the next may throw std::system_error.
  void retire(const std::vector<Segment>& segments);
  // Gives the oldest spare that name. Null if there is none.
  std::unique_ptr<File> take_as(const std::string& name);
  // Removes one spare if they exceed the limit, or if an earlier run left it. False if it removed none.
  bool trim();

 private:
  struct Spare {
    std::string name;
    std::uint64_t bytes = 0;
    bool usable = false;  // This run wrote and retired it.
  };

  void push(Spare spare);
  std::optional<Spare> pop(bool to_use);

  FileSystem& files_;
  const Options& options_;
  const RingId ring_;
  std::atomic<std::uint64_t> limit_ = 0;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::atomic<bool> trim_due_ = false;
  std::mutex mutex_;  // Never held across a disk call.
  std::deque<Spare> spares_;
};

}  // namespace quorate::storage
