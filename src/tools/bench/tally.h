// What a run counts.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "tools/bench/histogram.h"
#include "tools/bench/traffic.h"

namespace quorate::tools::bench {

inline constexpr Duration kInterval = 100ms;

constexpr double millis(Duration duration) { return static_cast<double>(duration.count()) / 1000; }

// The operations that ended in some span of time.
struct Sample {
  Sample& operator+=(const Sample& other);

  Histogram reads;
  Histogram writes;
  std::uint64_t errors = 0;
};

// Merges the threads' samples into one series. Safe from any thread.
class Timeline {
 public:
  struct Row {
    std::uint64_t operations;
    std::uint64_t errors;
    Duration read_p99;
    Duration write_p50;
    Duration write_p99;
    Duration max;
  };

  explicit Timeline(unsigned threads) : threads_(threads) {}

  // Each thread gives each interval once, in order.
  void submit(std::size_t interval, const Sample& sample);
  Sample take_recent();  // All that was finished since the last call.

  // For when the threads have ended.
  void finish();
  const std::vector<Row>& rows() const { return rows_; }
  const Sample& total() const { return total_; }

 private:
  void close_first();

  const unsigned threads_;
  std::mutex mutex_;
  std::map<std::size_t, std::pair<unsigned, Sample>> open_;  // With how many threads have given theirs.
  std::vector<Row> rows_;
  Sample recent_;
  Sample total_;
};

// A span in which one thread had a write for a shard and got none acknowledged.
struct Outage {
  Instant start;
  Duration length{};
};

class ShardTally {
 public:
  void write_wanted(Instant due);
  void write_acknowledged(Instant due, Instant now);
  void probe_acknowledged(Instant now);  // A prober's outage is the whole gap between two of these.
  void write_failed() { --unanswered_; }
  void close(Instant now);  // An outage that has not ended counts up to now.
  ShardTally& operator+=(const ShardTally& other);

  std::uint64_t operations = 0;
  std::uint64_t errors = 0;
  std::set<std::size_t> failing;  // The intervals in which those errors came.
  Outage longest;
  Duration longest_with_overtaken{};  // As if a write that later ones have overtaken were still waiting.
  std::vector<Outage> outages;        // Those of 20 ms or more; of very many, the longest.

 private:
  static constexpr std::size_t kOutagesKept = 50;

  Instant waiting_since_ = kNever;
  Instant any_waiting_since_ = kNever;
  std::int64_t unanswered_ = 0;
  Instant last_wanted_{};  // When the newest write fell due, and the newest acknowledged one.
  Instant last_acknowledged_{};
};

// One thread's counts, until they are added up.
struct Tally {
  static constexpr std::size_t kExamples = 10;

  Tally& operator+=(const Tally& other);
  std::uint64_t count(Verdict verdict) const { return verdicts[static_cast<std::size_t>(verdict)]; }

  std::vector<ShardTally> shards;
  std::map<std::string, std::uint64_t> errors;   // Operations that failed, by cause.
  std::map<std::string, std::uint64_t> retries;  // Attempts that were refused and made again, by cause.
  std::array<std::uint64_t, 4> verdicts{};
  std::vector<std::string> examples;  // Of wrong answers.
  std::uint64_t sent = 0;             // Attempts, with those of the warm-up.
  std::uint64_t sent_alone = 0;       // Those that shared no pipeline.
  std::uint64_t read_back = 0;
  std::uint64_t unreachable = 0;  // Keys that could not be read back.
};

}  // namespace quorate::tools::bench
