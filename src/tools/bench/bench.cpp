#include "tools/bench/bench.h"

#include <fmt/core.h>
#include <poll.h>

#include <future>

#include "os/clock.h"
#include "os/interrupt.h"
#include "tools/bench/worker.h"

namespace quorate::tools::bench {
namespace {

using Workers = std::vector<std::unique_ptr<Worker>>;

// Runs `phase` for every worker at once, and calls `each_second` until they are done.
template <typename Phase>
void in_parallel(
    const Workers& workers, Phase phase, const std::function<void()>& each_second = [] {}) {
  std::vector<std::future<void>> results;
  for (const auto& worker : workers)
    results.push_back(std::async(std::launch::async, phase, std::ref(*worker)));
  Instant next = os::now() + 1s + kInterval / 2;
  for (std::future<void>& result : results) {
    for (; result.wait_until(next) == std::future_status::timeout; next += 1s) each_second();
    result.get();
  }
}

void measure(const Options& options, const Workers& workers, Timeline& timeline, Result& result) {
  if (options.await_input) {
    fmt::print(stderr, "Preloaded. Press Enter to start\n");
    while (!os::interrupted() && !os::wait_for(STDIN_FILENO, POLLIN, 100ms)) continue;
  }
  while (static_cast<double>(os::unix_micros()) < options.start_at * 1e6 && !os::interrupted()) {
    std::this_thread::sleep_for(1ms);
  }
  double weights = 0;
  for (const auto& worker : workers) weights += worker->weight();
  result.start = os::now() + options.warmup;
  result.start_unix = static_cast<double>(os::unix_micros() + options.warmup.count()) / 1e6;
  const Instant end = result.start + options.duration;

  fmt::print(stderr, "Running on {} connections\n", result.connections);
  const auto show_progress = [&] {
    const Sample recent = timeline.take_recent();
    if (os::now() < result.start + kInterval) return;
    fmt::print(stderr, "{:5} s {:9} ops/s   p99 read {:7.2f} ms, write {:7.2f} ms   {} errors\n",
               to_millis(os::now() - result.start) / 1000, recent.reads.count() + recent.writes.count(),
               millis(recent.reads.percentile(99)), millis(recent.writes.percentile(99)), recent.errors);
  };
  in_parallel(
      workers,
      [&](Worker& worker) { worker.run(options.rate * worker.weight() / weights, result.start, end); },
      show_progress);
  result.elapsed = std::max(std::min(os::now(), end) - result.start, Duration(1));
  fmt::print(stderr, "Finished\n");
}

}  // namespace

Result run(const Options& options) {
  client::MapWatcher watcher(options.seeds, options.access);
  const Population population(options);
  Result result{.shards = Shards(*watcher.map(), options.access), .elapsed = Duration(1)};
  Timeline timeline(options.threads);
  Workers workers;
  for (unsigned thread = 0; thread < options.threads; ++thread) {
    workers.push_back(
        std::make_unique<Worker>(options, population, result.shards, watcher, timeline, thread));
  }

  os::catch_interrupts();
  fmt::print(stderr, "Preloading {} drivers and trips as *:{} on {} shards, with seed {}\n", options.keys,
             population.run(), result.shards.slots.size(), options.seed);
  in_parallel(workers, &Worker::preload);
  if (os::interrupted()) throw std::runtime_error("interrupted while preloading");
  for (const auto& worker : workers) result.connections += worker->connected();
  if (options.duration > 0s) measure(options, workers, timeline, result);
  os::interrupt_seen = false;
  if (options.verify) in_parallel(workers, &Worker::read_back);
  if (options.clean) in_parallel(workers, &Worker::clean_up);

  timeline.finish();
  result.total = timeline.total();
  result.series = timeline.rows();
  for (const auto& worker : workers) result.tally += worker->tally();
  return result;
}

}  // namespace quorate::tools::bench
