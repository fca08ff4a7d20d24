#include "tools/migrate/migration.h"

#include <fmt/core.h>

#include <deque>
#include <future>
#include <set>

#include "os/clock.h"
#include "os/interrupt.h"
#include "tools/admin/sizes.h"
#include "tools/migrate/survey.h"

namespace quorate::migrate {
namespace {

constexpr Duration kLookEvery = 5ms;
constexpr Duration kReportEvery = 1s;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

class Migration {
 public:
  Migration(Job& job, const Survey& source) : job_(job), keys_(source.keys) {
    for (const Shard& shard : source.shards) {
      ShardProgress& progress = shards_.emplace_back();
      progress.current_as_of = start_;
      threads_.push_back(std::async(std::launch::async, [&job, &progress, slots = shard.slots] {
        try {
          ShardMigration(job, slots, progress).run();
        } catch (...) {
          job.order = Order::kStop;
          progress.ended = true;
          throw;
        }
        progress.ended = true;
      }));
    }
  }
  ~Migration() { job_.order = Order::kStop; }

  void watch() {
    for (Instant next_report = start_ + kReportEvery; !std::ranges::all_of(shards_, &ShardProgress::ended);) {
      std::this_thread::sleep_for(kLookEvery);
      const Phase phase = slowest_phase();
      announce(phase);
      if (Order going = Order::kGoOn; os::interrupted())
        job_.order.compare_exchange_strong(going, phase == Phase::kDone ? Order::kFinish : Order::kStop);
      if (os::now() < next_report) continue;
      next_report = os::now() + kReportEvery;
      report(phase);
      job_.from.watcher()->refresh();
      job_.to.watcher()->refresh();
    }
    announce(slowest_phase());
    for (std::future<void>& thread : threads_) thread.get();
  }

  void conclude() {
    name_findings();
    if (job_.order == Order::kStop) throw std::runtime_error("it was stopped before its end");
    if (findings() != 0)
      throw std::runtime_error(fmt::format("the two sides differ in {} keys and libraries", findings()));
    if (const std::uint64_t writes = job_.progress.late_writes; writes != 0) {
      throw std::runtime_error(
          fmt::format("the source was still being written to: {} changes came at the very end", writes));
    }
    fmt::print("{}\n", job_.mode == Mode::kFollow ? "The target has every change. Send the clients there now."
                                                  : "The two sides match.");
  }

 private:
  Phase slowest_phase() const {
    Phase slowest = Phase::kDone;
    for (const ShardProgress& shard : shards_) slowest = std::min(slowest, shard.phase.load());
    return slowest;
  }

  std::size_t findings() const { return job_.progress.keys.size() + job_.progress.libraries.size(); }

  void name_findings() {
    for (const Findings* kind : {&job_.progress.libraries, &job_.progress.keys}) {
      for (std::string& text : kind->some()) {
        if (named_.size() < kMaxNamed && named_.insert(text).second) fmt::print("Problem: {}\n", text);
      }
    }
  }

  // Prints what happens once: the end of the copy, and each change in whether the cut-over may begin.
  void announce(Phase phase) {
    const Progress& progress = job_.progress;
    if (phase >= Phase::kComparing && job_.mode != Mode::kCompare && !std::exchange(copied_, true)) {
      const double took = seconds(os::now() - start_);
      fmt::print("Copied {} keys, {}, in {:.2f} s: {:.1f} MB/s\n", progress.keys_copied.load(),
                 tools::shown_bytes(progress.bytes_copied), took,
                 static_cast<double>(progress.bytes_copied) / 1e6 / took);
    }
    const bool ready = phase == Phase::kDone && findings() == 0;
    if (job_.mode != Mode::kFollow || job_.order != Order::kGoOn || std::exchange(ready_, ready) == ready)
      return;
    fmt::print("{}\n",
               ready ? "Ready for the cut-over: the two sides match. Stop the writes to the source, and then "
                       "press Ctrl-C here."
                     : "No longer ready for the cut-over.");
  }

  void report(Phase phase) {
    name_findings();
    const Progress& progress = job_.progress;
    const Instant now = os::now();
    const double span = seconds(now - std::exchange(reported_at_, now));
    const auto rate = [&](std::uint64_t count, std::uint64_t& before) {
      return static_cast<double>(count - std::exchange(before, count)) / span;
    };
    const double megabytes = rate(progress.bytes_copied, bytes_) / 1e6,
                 changes = rate(progress.changes, changes_);
    std::string line = phase <= Phase::kCopying ? fmt::format("Copying: {} of about {} keys, {:.1f} MB/s",
                                                              progress.keys_copied.load(), keys_, megabytes)
                       : phase < Phase::kDone   ? fmt::format("Comparing: {} of about {} keys",
                                                              progress.keys_compared.load(), keys_)
                                                : "Following";
    if (job_.mode == Mode::kFollow) line += fmt::format(", {:.0f} changes a second", changes);
    if (job_.mode == Mode::kFollow && phase > Phase::kCopying) {
      Instant oldest = now;
      for (const ShardProgress& shard : shards_) oldest = std::min(oldest, shard.current_as_of.load());
      line += fmt::format(", lag {} ms", to_millis(now - oldest));
    }
    if (findings() != 0) line += fmt::format(", {} problems", findings());
    fmt::print("{}\n", line);
  }

  static constexpr std::size_t kMaxNamed = 200;

  Job& job_;
  const std::uint64_t keys_;
  const Instant start_ = os::now();
  std::deque<ShardProgress> shards_;
  std::vector<std::future<void>> threads_;
  std::set<std::string> named_;
  bool copied_ = false;
  bool ready_ = false;
  Instant reported_at_ = start_;
  std::uint64_t bytes_ = 0;
  std::uint64_t changes_ = 0;
};

void describe(const char* word, const Side& side, const Survey& survey) {
  fmt::print("{} {} at {}: {} keys in {} {}\n", word, side.product(), side.seed().text(), survey.keys,
             survey.shards.size(), survey.shards.size() == 1 ? "shard" : "shards");
}

}  // namespace

void run(Job& job) {
  if (!job.from.is_quorate() && !job.to.is_quorate())
    throw std::runtime_error("one of the two sides must be Quorate");
  const Survey source(job.from), target(job.to);
  describe("From", job.from, source);
  describe("To", job.to, target);
  if (job.mode != Mode::kCompare) {
    for (const std::string& warning : check_before_copy(source, target)) fmt::print("{}\n", warning);
    job.dialect = job.to.find_dialect();
  }
  os::catch_interrupts();
  Migration migration(job, source);
  try {
    migration.watch();
    migration.conclude();
  } catch (const std::runtime_error& error) {
    if (job.mode == Mode::kCompare) throw;
    throw std::runtime_error(
        fmt::format("{}. The source is unchanged. Empty the target before another try", error.what()));
  }
}

}  // namespace quorate::migrate
