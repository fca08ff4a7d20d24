#include "tools/bench/worker.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <sys/prctl.h>

#include <numeric>

#include "os/clock.h"
#include "os/entropy.h"
#include "os/interrupt.h"

namespace quorate::tools::bench {
namespace {

constexpr unsigned kBulkPipeline = 64;
constexpr std::size_t kCauses = 50;  // Further distinct errors are counted as "other".
constexpr int kDrawsPerTurn = 1 << 16;

// Deals the connections out evenly over all threads and the shards in use, at least one to each pair.
std::vector<unsigned> deal_connections(const Options& options, const Shards& shards, unsigned thread) {
  std::vector<std::size_t> used;
  for (std::size_t shard = 0; shard < shards.slots.size(); ++shard) {
    if (!(shards.slots[shard] & SlotSet(options.slots.first, options.slots.last)).empty())
      used.push_back(shard);
  }
  const std::size_t pairs = used.size() * options.threads;
  // By default, enough to hold a fixed rate when each answer takes 20 ms.
  const std::size_t enough = std::max<std::size_t>(std::clamp(options.rate / 50, 200.0, 5000.0), 4 * pairs);
  const std::size_t total = options.connections != 0 ? options.connections : enough;
  std::vector<unsigned> widths(shards.slots.size());
  for (std::size_t at = 0; at < used.size(); ++at) {
    const bool extra = at * options.threads + thread < total % pairs;
    widths[used[at]] = std::max<std::size_t>(1, total / pairs + (extra ? 1 : 0));
  }
  return widths;
}

void count_cause(std::map<std::string, std::uint64_t>& counts, std::string_view cause) {
  const std::string name = absl::CHexEscape(std::string(cause.substr(0, 100)));
  ++counts[counts.size() < kCauses || counts.contains(name) ? name : "other"];
}

}  // namespace

Worker::Worker(const Options& options, const Population& population, const Shards& shards,
               client::MapWatcher& watcher, Timeline& timeline, unsigned thread)
    : options_(options),
      shards_(shards),
      timeline_(timeline),
      traffic_(options, population, thread),
      probes_(probing() ? traffic_.probes(shards) : std::vector<Operation>()),
      widths_(deal_connections(options, shards, thread)),
      capacity_(std::reduce(widths_.begin(), widths_.end(), std::int64_t{0}) * options.pipeline),
      router_(options, shards, widths_, watcher, traffic_, *this) {
  tally_.shards.resize(shards.slots.size());
}

void Worker::preload() {
  work_through(Phase::kPreload, traffic_.preload(), std::max<Duration>(options_.timeout, 20s));
  const Instant deadline = os::now() + 60s;
  while (router_.connecting() && os::now() < deadline && !os::interrupted()) router_.turn(kNever);
}

void Worker::read_back() { work_through(Phase::kReadBack, traffic_.read_back(), options_.timeout); }
void Worker::clean_up() { work_through(Phase::kCleanUp, traffic_.clean_up(), options_.timeout); }

void Worker::work_through(Phase phase, const Source& source, Duration patience) {
  phase_ = phase;
  router_.set_policy({.pipeline = kBulkPipeline, .wait = 0, .timeout = patience, .patient = true});
  const std::int64_t window = std::min<std::int64_t>(4 * kBulkPipeline * shards_.slots.size(), 4096);
  // A preload needs every shard, but the other phases go on without one that is down.
  const auto load = [&] { return phase == Phase::kPreload ? router_.outstanding() : router_.moving(); };
  for (bool more = true; (more || router_.outstanding() > 0) && !os::interrupted(); router_.turn(kNever)) {
    const Instant now = os::now();
    while (more && load() < window) {
      const std::optional<Operation> operation = source();
      more = operation.has_value();
      if (more) offer(*operation, now);
    }
  }
}

void Worker::run(double rate, Instant start, Instant end) {
  phase_ = Phase::kRun;
  start_ = start;
  const bool flat_out = rate == 0 && !probing();
  router_.set_policy({.pipeline = options_.pipeline,
                      .wait = options_.wait,
                      .timeout = options_.timeout,
                      .due_when_sent = flat_out});
  ::prctl(PR_SET_TIMERSLACK, 1);

  // Arrivals are a Poisson process, as from many independent users.
  Random random(os::entropy());
  const Instant begin = start - options_.warmup;
  double elapsed_micros = 0;
  Instant due = flat_out || (probing() && probes_.empty()) ? kNever : begin;
  std::size_t probed = 0;
  for (Instant now = os::now(); now < end && !os::interrupted(); now = os::now()) {
    if (flat_out && now >= begin) fill(now);
    for (int draws = 0; due <= now && draws < kDrawsPerTurn; ++draws) {
      const std::optional<Operation> operation =
          probing() ? probes_[probed++ % probes_.size()] : traffic_.draw();
      if (!operation) continue;
      offer(*operation, due);
      elapsed_micros += probing() ? 1000 * millis(options_.probe_every) / static_cast<double>(probes_.size())
                                  : -std::log(1 - random.fraction()) * 1e6 / rate;
      due = begin + Duration(static_cast<std::int64_t>(elapsed_micros));
    }
    sample_at(now);
    router_.turn(due);
  }
  const Instant ended = os::now();
  while (router_.outstanding() > 0) router_.turn(kNever);
  for (ShardTally& shard : tally_.shards) shard.close(probing() ? ended : os::now());
  timeline_.submit(interval_, sample_);
}

void Worker::fill(Instant now) {
  for (int draws = 0; router_.moving() < capacity_ && draws < kDrawsPerTurn; ++draws) {
    const std::optional<Operation> operation = traffic_.draw();
    if (operation && !router_.backed_up(operation->slot)) offer(*operation, now);
  }
}

void Worker::offer(Operation operation, Instant due) {
  operation.due = due;
  operation.measured = phase_ == Phase::kRun && due >= start_;
  if (operation.measured && operation.write())
    tally_.shards[shards_.of_slot[operation.slot]].write_wanted(due);
  router_.submit(operation);
}

Sample& Worker::sample_at(Instant now) {
  while (now >= start_ + kInterval * static_cast<std::int64_t>(interval_ + 1)) {
    timeline_.submit(interval_++, sample_);
    sample_ = {};
  }
  return sample_;
}

void Worker::succeeded(const Operation& operation, Verdict verdict, const Answer& answer, Instant now) {
  if (verdict != Verdict::kRight) note_wrong(operation, verdict, answer);
  if (phase_ == Phase::kReadBack) ++tally_.read_back;
  if (!operation.measured) return;
  ShardTally& shard = tally_.shards[shards_.of_slot[operation.slot]];
  ++shard.operations;
  if (probing()) shard.probe_acknowledged(now);
  // With no rate, `due` is when it was sent, which says nothing of the writes that are still queued.
  if (operation.write() && !probing())
    shard.write_acknowledged(options_.rate == 0 ? Instant() : operation.due, now);
  (operation.write() ? sample_at(now).writes : sample_at(now).reads).add(now - operation.due);
}

void Worker::failed(const Operation& operation, std::string_view cause, Instant now) {
  if (phase_ == Phase::kPreload) {
    throw std::runtime_error(fmt::format("cannot preload slot {}: {}", operation.slot, cause));
  }
  if (phase_ == Phase::kReadBack) ++tally_.unreachable;
  if (!operation.measured) return;
  ShardTally& shard = tally_.shards[shards_.of_slot[operation.slot]];
  ++shard.errors;
  if (operation.write()) shard.write_failed();
  ++sample_at(now).errors;
  shard.failing.insert(interval_);
  count_cause(tally_.errors, cause);
}

void Worker::retrying(std::string_view cause) {
  if (phase_ == Phase::kRun) count_cause(tally_.retries, cause);
}

void Worker::sent(unsigned operations) {
  if (phase_ != Phase::kRun) return;
  tally_.sent += operations;
  if (operations == 1) ++tally_.sent_alone;
}

void Worker::note_wrong(const Operation& operation, Verdict verdict, const Answer& answer) {
  if (phase_ == Phase::kReadBack && verdict == Verdict::kStale) verdict = Verdict::kLost;
  ++tally_.verdicts[static_cast<std::size_t>(verdict)];
  if (tally_.examples.size() == Tally::kExamples) return;
  std::string text = traffic_.describe(operation) + " got";
  for (const resp::Token& token : answer.reply.first(std::min<std::size_t>(answer.reply.size(), 50))) {
    text += fmt::format(" {}{}", static_cast<char>(token.type),
                        token.text.empty() ? std::to_string(token.integer)
                                           : absl::CHexEscape(std::string(token.text.substr(0, 16))));
  }
  tally_.examples.push_back(std::move(text));
}

}  // namespace quorate::tools::bench
