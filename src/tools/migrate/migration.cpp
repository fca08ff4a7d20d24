#include "tools/migrate/migration.h"

#include <fmt/core.h>

#include <deque>
#include <future>
#include <set>

#include "os/clock.h"
#include "os/interrupt.h"
#include "tools/admin/sizes.h"
#include "tools/migrate/cut_over.h"
#include "tools/migrate/holds.h"
#include "tools/migrate/survey.h"
#include "tools/migrate/target_lock.h"

namespace quorate::migrate {
namespace {

constexpr Duration kLookEvery = 5ms;
constexpr Duration kReportEvery = 1s;
// A shorter obstacle, such as a library that is on its way, is not worth a line.
constexpr Duration kNameObstacleAfter = 2500ms;
constexpr Duration kTimeToInsist = 3s;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::vector<SlotSet> slots_by_shard(const Survey& survey) {
  std::vector<SlotSet> slots;
  for (const Shard& shard : survey.shards) slots.push_back(shard.slots);
  return slots;
}

// The target has everything, and only its hold is left.
struct TargetStillHeld : std::runtime_error {
  using runtime_error::runtime_error;
};

class Migration {
 public:
  Migration(Job& job, const Survey& source)
      : job_(job), keys_(source.keys), cut_over_(job, slots_by_shard(source), shards_) {
    for (const Shard& shard : source.shards) {
      ShardProgress& progress = shards_.emplace_back();
      progress.current_as_of = start_;
      threads_.push_back(std::async(std::launch::async, [&job, &progress, slots = shard.slots] {
        try {
          ShardMigration(job, slots, progress).run();
        } catch (...) {
          job.stopping = true;
          throw;
        }
      }));
    }
  }
  ~Migration() { job_.stopping = true; }

  void run() {
    for (Instant next_report = start_ + kReportEvery; !job_.stopping;) {
      std::this_thread::sleep_for(kLookEvery);
      if (const int signal = os::take_interrupt(); signal != 0 && cut_over(signal)) return;
      const Phase phase = cut_over_.slowest_phase();
      if (job_.mode == Mode::kFollow &&
          (os::now() >= next_inspection_ || (phase == Phase::kDone && inspected_in_ != phase)))
        inspect(phase);
      announce(phase);
      if (job_.mode != Mode::kFollow && phase == Phase::kDone && conclude_copy()) return;
      if (os::now() < next_report) continue;
      next_report = os::now() + kReportEvery;
      report(phase);
      if (job_.mode == Mode::kCopy)
        cut_over_.inspect_target();  // So that a doubt costs no second comparison.
      job_.from.watcher()->refresh();
      job_.to.watcher()->refresh();
    }
    for (std::future<void>& thread : threads_) thread.get();
  }

 private:
  bool conclude_copy() {
    const std::uint64_t comparisons = job_.comparisons.requests();
    const Obstacles obstacles = cut_over_.inspect();
    if (!cut_over_.stays_complete() || job_.comparisons.requests() != comparisons) return false;
    name_findings();
    for (const std::string& obstacle : obstacles) fmt::print("Problem: {}\n", obstacle);
    if (const std::size_t count = findings() + obstacles.size(); count != 0)
      throw std::runtime_error(fmt::format("the two sides differ in {} ways", count));
    hand_over_target();
    fmt::print("The two sides match.\n");
    return true;
  }

  // Only a person's Ctrl-C stops the source's writes. A machine that shuts down sends SIGTERM, and a closed
  // terminal SIGHUP, and neither may take a source out of service.
  bool cut_over(int signal) {
    const bool insists = os::now() < refused_at_ + kTimeToInsist;
    if (job_.mode != Mode::kFollow || signal == SIGHUP)
      throw std::runtime_error("it was stopped before its end");
    const Obstacles obstacles = cut_over_.make(signal != SIGINT);
    if (obstacles.empty()) return announce_success(), true;
    name_findings();
    for (const std::string& obstacle : obstacles) fmt::print("No cut-over: {}\n", obstacle);
    if (signal != SIGINT || insists) throw std::runtime_error("it was stopped before its end");
    fmt::print("Still following{}. To give up, press Ctrl-C again within {} s.\n",
               cut_over_.write_block_left() ? "" : ", with the source as it was",
               to_millis(kTimeToInsist) / 1000);
    refused_at_ = os::now();
    ready_ = false;
    next_inspection_ = {};
    return false;
  }

  // Keys still expire at the source, which must not reach a target that has clients.
  void hand_over_target() try {
    job_.stopping = true;
    for (const std::future<void>& thread : threads_) thread.wait();
    cut_over_.open_target();
  } catch (const std::runtime_error& error) {
    const bool blocked = job_.mode == Mode::kFollow && job_.blocks_writes;
    throw TargetStillHeld(
        fmt::format("the target has every change{}, but may still withhold some slots: {}. To serve them, "
                    "run: quorate accept {}",
                    blocked ? " and the source refuses writes" : "", error.what(), job_.to.seed().text()));
  }

  void announce_success() {
    hand_over_target();
    fmt::print("The target has every change. Send the clients there now.\n");
    if (!job_.blocks_writes) return;
    fmt::print("The source refuses writes from now on. To undo that, run: quorate unfence {}\n",
               job_.from.shards().front().primary.text());
    for (const std::string& gap : cut_over_.write_block_gaps()) fmt::print("But {}\n", gap);
  }

  // A large side is inspected less often.
  void inspect(Phase phase) {
    const Instant start = os::now();
    const std::map<std::string, Instant> earlier = std::exchange(obstacles_, {});
    for (std::string& obstacle : cut_over_.inspect()) {
      const auto found = earlier.find(obstacle);
      const Instant since = found != earlier.end() ? found->second : start;
      if (since + kNameObstacleAfter > inspected_at_ && since + kNameObstacleAfter <= start)
        fmt::print("Problem: {}\n", obstacle);
      obstacles_.emplace(std::move(obstacle), since);
    }
    inspected_in_ = phase;
    inspected_at_ = start;
    next_inspection_ = start + std::clamp<Duration>(10 * (os::now() - start), kReportEvery, 10s);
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
    const bool ready = phase == Phase::kDone && findings() == 0 && obstacles_.empty();
    if (job_.mode != Mode::kFollow || std::exchange(ready_, ready) == ready) return;
    fmt::print(
        "{}\n",
        !ready ? "No longer ready for the cut-over."
        : job_.blocks_writes
            ? "Ready for the cut-over: the two sides match. Ctrl-C here makes the source refuse writes for "
              "good."
            : "Ready for the cut-over: the two sides match. Stop the writes to the source for good, and then "
              "press Ctrl-C here.");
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
    if (const std::size_t count = findings() + obstacles_.size(); count != 0)
      line += fmt::format(", {} problems", count);
    fmt::print("{}\n", line);
  }

  static constexpr std::size_t kMaxNamed = 200;

  Job& job_;
  const std::uint64_t keys_;
  const Instant start_ = os::now();
  std::deque<ShardProgress> shards_;
  CutOver cut_over_;
  std::vector<std::future<void>> threads_;
  std::map<std::string, Instant> obstacles_;  // With when each was first seen.
  Phase inspected_in_ = Phase::kCopying;
  Instant inspected_at_{};
  Instant next_inspection_{};
  Instant refused_at_ = start_ - kTimeToInsist;
  std::set<std::string> named_;
  bool copied_ = false;
  bool ready_ = false;
  Instant reported_at_ = start_;
  std::uint64_t bytes_ = 0;
  std::uint64_t changes_ = 0;
};

void describe(const char* word, const Side& side, const Survey& survey) {
  fmt::print("{} {} at {}: {} keys in {} shards\n", word, side.product(), side.seed().text(), survey.keys,
             survey.shards.size());
}

// Returns whether an earlier migration has left data that this one is to replace.
bool check_holds(const Job& job, const Survey& target) {
  if (!job.to.is_quorate()) return false;
  SlotSet held;
  for (const auto& [token, slots] : list_holds(job.to, kRequestTimeout)) held = held | slots;
  if (held.empty() || (target.keys == 0 && target.libraries.empty())) return false;
  if (job.replaces) return true;
  throw std::runtime_error(fmt::format(
      "slots {:.80} of the target belong to another migration, with {} keys and {} libraries. If that has "
      "stopped, add --replace to delete them, or serve them with quorate accept. Nothing was changed",
      held.text(), target.keys, target.libraries.size()));
}

std::string what_is_left(const Side& target) {
  if (!target.is_quorate())
    return "Empty the target before another try, unless a later migration has taken it";
  return fmt::format(
      "The target withholds what was copied. To try again, add --replace. To serve it as it is, run: quorate "
      "accept {}",
      target.seed().text());
}

}  // namespace

void run(Job& job) {
  if (!job.from.is_quorate() && !job.to.is_quorate())
    throw std::runtime_error("one of the two sides must be Quorate");
  if (job.mode != Mode::kCompare && job.from.seed() == job.to.seed())
    throw std::runtime_error("the source and the target are the same");
  const Survey source(job.from, job.from.shards(), kRequestTimeout),
      target(job.to, job.to.shards(), kRequestTimeout, /*wants_key=*/job.mode != Mode::kCompare);
  describe("From", job.from, source);
  describe("To", job.to, target);
  if (job.mode != Mode::kCompare) {
    job.replaces = check_holds(job, target);
    for (const std::string& warning : check_before_copy(source, target, job.replaces))
      fmt::print("{}\n", warning);
    if (!job.to.is_quorate()) release_any_lock(job.to);  // That ends an earlier migration.
    job.dialect = job.to.find_dialect();
  }
  os::catch_interrupts();
  try {
    Migration(job, source).run();
  } catch (const TargetStillHeld&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (job.mode == Mode::kCompare) throw;
    throw std::runtime_error(
        fmt::format("{}. The source is unchanged. {}", error.what(), what_is_left(job.to)));
  }
}

}  // namespace quorate::migrate
