// One thread of the load generator: it paces operations through each phase, and counts what becomes of them.
// Any thread may call it, one at a time. Every phase ends early on Ctrl-C.
#pragma once

#include "tools/bench/router.h"
#include "tools/bench/tally.h"

namespace quorate::tools::bench {

class Worker final : Router::Observer {
 public:
  Worker(const Options& options, const Population& population, const Shards& shards,
         client::MapWatcher& watcher, Timeline& timeline, unsigned thread);

  void preload();  // Throws std::runtime_error if a key cannot be written.
  // Sends `rate` operations a second, or flat out if that is zero, and measures those due from `start` to
  // `end`.
  void run(double rate, Instant start, Instant end);
  void read_back();
  void clean_up();

  double weight() const { return traffic_.weight(); }  // Its due share of the load, against other workers'.
  std::size_t connected() const { return router_.connected(); }
  const Tally& tally() const { return tally_; }

 private:
  enum class Phase { kPreload, kRun, kReadBack, kCleanUp };

  void succeeded(const Operation& operation, Verdict verdict, const Answer& answer, Instant now) override;
  void failed(const Operation& operation, std::string_view cause, Instant now) override;
  void retrying(std::string_view cause) override;
  void sent(unsigned operations) override;

  bool probing() const { return options_.probe_every > 0s; }
  void work_through(Phase phase, const Source& source, Duration patience);
  void fill(Instant now);
  void offer(Operation operation, Instant due);
  void note_wrong(const Operation& operation, Verdict verdict, const Answer& answer);
  Sample& sample_at(Instant now);

  const Options& options_;
  const Shards& shards_;
  Timeline& timeline_;
  Traffic traffic_;
  const std::vector<Operation> probes_;  // They take turns, evenly spaced.
  const std::vector<unsigned> widths_;
  const std::int64_t capacity_;  // Operations in flight when every connection has a full batch.
  Router router_;

  Phase phase_ = Phase::kPreload;
  Instant start_;
  std::size_t interval_ = 0;
  Sample sample_;
  Tally tally_;
};

}  // namespace quorate::tools::bench
