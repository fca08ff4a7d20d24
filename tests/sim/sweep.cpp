#include "sim/sweep.h"

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <deque>

#include "base/codec.h"
#include "os/fd.h"
#include "sim/hooks.h"
#include "sim/trial.h"

namespace quorate::sim {
namespace {

struct Batch {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

// What a child writes for each seed that it finishes.
struct Result {
  std::string kind;  // Empty if it passed.
  std::string detail;
  std::uint64_t answers = 0;
  std::uint64_t simulated_seconds = 0;
  std::vector<std::string> probes;

  QUORATE_FIELDS(kind, detail, answers, simulated_seconds, probes)
};

struct Child {
  Batch batch;
  os::Fd results;
};

[[noreturn]] void work(const Child& child, const Sweep& sweep) {
  for (std::uint64_t seed = child.batch.first; seed < child.batch.first + child.batch.count; ++seed) {
    // In CPU time, so that a busy machine makes no seed a hang.
    const itimerval limit{.it_value = {.tv_sec = 120 + 4 * sweep.plan_for(seed).nodes()}};
    setitimer(ITIMER_VIRTUAL, &limit, nullptr);
    const Verdict verdict = run_trial(sweep.plan_for(seed));
    Violation violation = verdict.violation.value_or(Violation{});
    if (sweep.safety_only && !violation.of_safety) violation = {};
    Result result{violation.kind, violation.detail, verdict.answers,
                  static_cast<std::uint64_t>(verdict.simulated / 1s)};
    for (auto& [name, visits] : probes()) {
      if (std::exchange(visits, 0) > 0) result.probes.push_back(name);
    }
    const std::string bytes = encoded(result);
    if (write(child.results.get(), bytes.data(), bytes.size()) < 0) _exit(1);
  }
  _exit(0);
}

void count(Tally& tally, std::uint64_t seed, const Result& result) {
  ++tally.seeds;
  tally.answers += result.answers;
  tally.simulated_seconds += result.simulated_seconds;
  for (const std::string& probe : result.probes) ++tally.seeds_by_probe[probe];
  if (result.kind.empty()) return;
  ++tally.failed;
  fmt::print(stderr, "seed {} fails: {}\n", seed, result.kind);
  tally.failures[result.kind][seed] = result.detail;
}

// Returns the seeds that the child did not reach.
Batch collect(Tally& tally, const Child& child, int status) {
  std::string bytes(static_cast<std::size_t>(lseek(child.results.get(), 0, SEEK_END)), '\0');
  if (pread(child.results.get(), bytes.data(), bytes.size(), 0) < 0) bytes.clear();
  Batch left = child.batch;
  for (ByteReader in(bytes); in.left() > 0; --left.count) {
    Result result;
    decode(in, result);
    count(tally, left.first++, result);
  }
  if (left.count == 0) return left;
  const bool hung = WIFSIGNALED(status) && WTERMSIG(status) == SIGVTALRM;
  count(tally, left.first,
        {hung ? "a hang" : "a crash", WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : ""});
  return {left.first + 1, left.count - 1};
}

}  // namespace

Plan Sweep::plan_for(std::uint64_t seed) const {
  Plan chosen = plan ? *plan : draw_plan(seed, nodes);
  chosen.seed = seed;
  chosen.followed |= followed;
  return chosen;
}

Tally run_sweep(const Sweep& sweep) {
  const auto began = std::chrono::steady_clock::now();
  const std::uint64_t batch_size = sweep.nodes > 0 ? 1 : 20;
  Tally tally;
  for (const auto& [name, visits] : probes()) tally.seeds_by_probe[name] = 0;
  std::deque<Batch> waiting{{sweep.first_seed, sweep.seeds}};
  std::map<pid_t, Child> children;
  while (!waiting.empty() || !children.empty()) {
    if (!waiting.empty() && children.size() < sweep.jobs) {
      Batch& next = waiting.front();
      Child child{{next.first, std::min(next.count, batch_size)}, os::Fd(memfd_create("results", 0))};
      next = {next.first + child.batch.count, next.count - child.batch.count};
      if (next.count == 0) waiting.pop_front();
      const pid_t pid = fork();
      if (pid < 0) throw std::system_error(errno, std::system_category(), "fork");
      if (pid == 0) work(child, sweep);
      children[pid] = std::move(child);
      continue;
    }
    int status = 0;
    const Batch left = collect(tally, children.extract(wait(&status)).mapped(), status);
    if (left.count > 0) waiting.push_front(left);
    const auto spent = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
    if (spent > sweep.time_limit || tally.failed >= sweep.failure_limit) waiting.clear();
  }
  return tally;
}

}  // namespace quorate::sim
