// Simulated time, the one source of randomness, the trace and the verdict of one simulation.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/random.h"
#include "base/time.h"

namespace quorate::sim {

// A node's place in the simulated fleet. It outlasts the node's runs and folders.
using NodeNumber = unsigned;
inline constexpr NodeNumber kNobody = ~0U;

using Task = std::function<void()>;

// A broken promise. It is no std::exception, so that no handler in the code under test can swallow it.
struct Violation {
  std::string kind;  // The same for every seed that fails in this way.
  std::string detail;
  bool of_safety = false;  // Otherwise something good failed to happen, or an assertion failed.
};

enum class Detail { kSilent, kSteps, kCommands, kPackets };

class Stage {
 public:
  Stage(std::uint64_t seed, Detail detail) : random(seed), detail_(detail) {}

  Instant now() const { return now_; }
  void after(Duration delay, Task task);
  // Runs the tasks that are due by `limit`, in order. Throws the first Violation.
  void run_to(Instant limit);

  // Reports a breach of safety, which ends the simulation once the present task returns.
  void violate(std::string kind, std::string detail);
  // For a story that goes on past what the promises cover, and has checks of its own.
  void overlook_violations() { overlooks_ = true; }

  // Unless empty, every stage overlooks the breaches of other kinds. A broken rule must then show one of
  // these.
  static inline std::set<std::string> awaited;

  bool tracing(Detail detail) const { return detail <= detail_; }
  template <typename... Args>
  void trace(Detail detail, NodeNumber node, fmt::format_string<Args...> format, Args&&... args) const {
    if (tracing(detail)) print(node, fmt::format(format, std::forward<Args>(args)...));
  }
  // Differs between two runs unless they did the same things at the same times.
  std::uint64_t fingerprint() const { return fingerprint_; }

  // Spread evenly over the orders of magnitude from `low` to `high`.
  static Duration any_scale(Random& random, Duration low, Duration high);
  Duration any_scale(Duration low, Duration high) { return any_scale(random, low, high); }
  template <typename Items>
  auto pick(const Items& items) {
    return items[random.below(std::size(items))];
  }

  Random random;

 private:
  struct Entry {
    Instant at;
    std::uint32_t order;
    std::uint32_t task;  // Into `tasks_`, which keeps the heap's entries small.

    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  void print(NodeNumber node, const std::string& text) const;

  Detail detail_;
  Instant now_;
  std::vector<Entry> heap_;
  std::vector<Task> tasks_;
  std::vector<std::uint32_t> free_tasks_;
  std::uint32_t scheduled_ = 0;
  std::uint64_t fingerprint_ = 0;
  std::optional<Violation> violation_;
  bool overlooks_ = false;
};

inline double seconds(Duration duration) { return static_cast<double>(duration.count()) / 1e6; }

}  // namespace quorate::sim
