// What the shards' threads and the one that talks to the user tell each other. Safe from any thread.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/slots.h"
#include "base/time.h"

namespace quorate::migrate {

// A shard goes through these in order. It starts again when it cannot tell what the target lacks.
enum class Phase { kSweeping, kCopying, kComparing, kSeekingStrays, kDone };

struct ShardProgress {
  std::atomic<Phase> phase = Phase::kCopying;
  std::atomic<Instant> current_as_of{};  // The target has every change that the source had made by then.
  std::atomic<std::size_t> pending_lists = 0;  // The streams that the cut-over will read again.
};

// The keys and libraries that cannot be carried or that differ, each with why.
class Findings {
 public:
  // Throws std::runtime_error once there are too many to keep.
  void add(const std::string& subject, std::string text);
  void clear(const std::string& subject);
  bool contains(const std::string& subject) const;
  std::size_t size() const { return size_; }
  std::vector<std::string> some() const;
  std::vector<std::string> subjects() const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string> texts_;
  std::atomic<std::size_t> size_ = 0;
};

// The slots that must be compared once more. Each shard's thread takes its own.
class Comparisons {
 public:
  void request(const SlotSet& slots);
  bool take(const SlotSet& slots);  // Whether any of them was due.
  std::uint64_t requests() const { return requests_; }

 private:
  std::mutex mutex_;
  SlotSet due_;
  std::atomic<std::uint64_t> requests_ = 0;
};

struct Progress {
  std::atomic<std::uint64_t> keys_copied = 0;  // By the passes over the source, and not for changes.
  std::atomic<std::uint64_t> bytes_copied = 0;
  std::atomic<std::uint64_t> keys_compared = 0;
  std::atomic<std::uint64_t> changes = 0;
  Findings keys;
  Findings libraries;
};

// In quotes, with odd bytes escaped, and cut short if it is long.
std::string shown_name(std::string_view name);
std::string shown_key(std::string_view key);  // As in: the key "a" of slot 15495

}  // namespace quorate::migrate
