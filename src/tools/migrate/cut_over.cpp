#include "tools/migrate/cut_over.h"

#include <fmt/core.h>

#include "os/clock.h"
#include "tools/migrate/source_history.h"
#include "tools/migrate/survey.h"

namespace quorate::migrate {
namespace {

constexpr Duration kLongestLastRound = 10s;     // The source refuses writes meanwhile.
constexpr Duration kTimePerPendingList = 50us;  // On top of that.
constexpr Duration kQuiet = 50ms;

void append(Obstacles& all, const Obstacles& more) { all.insert(all.end(), more.begin(), more.end()); }

// An error while looking is an obstacle like any other.
Obstacles or_error(std::string_view what, absl::FunctionRef<Obstacles()> look) try {
  return look();
} catch (const std::runtime_error& error) {
  return {fmt::format("{}: {}", what, error.what())};
}

std::string lineage_of_target(const Job& job) { return lineage_of(job.to, job.to.shards().front().primary); }

}  // namespace

CutOver::CutOver(Job& job, std::vector<SlotSet> slots, const std::deque<ShardProgress>& shards)
    : job_(job),
      slots_(std::move(slots)),
      shards_(shards),
      lineage_(job.mode == Mode::kCompare ? "" : lineage_of_target(job)),
      guard_(job.mode == Mode::kCompare ? nullptr : TargetGuard::take(job)) {}

Phase CutOver::slowest_phase() const {
  Phase slowest = Phase::kDone;
  for (const ShardProgress& shard : shards_) slowest = std::min(slowest, shard.phase.load());
  return slowest;
}

Obstacles CutOver::inspect_sides(bool with_libraries) {
  return or_error("a side cannot be inspected", [&] {
    const std::vector<Shard> sources = job_.from.shards();
    SlotSet moved;
    for (const SlotSet& slots : slots_) moved = moved | slots_unlike(slots, sources);
    if (!moved.empty()) return Obstacles{moves_of(moved)};
    const Survey from(job_.from, sources, kInspectionTimeout),
        to(job_.to, job_.to.shards(), kInspectionTimeout);
    Obstacles found = job_.mode == Mode::kCompare ? unseen_differences(from, to) : unseen_losses(from, to);
    if (!lineage_.empty() && lineage_of_target(job_) != lineage_) {
      found.emplace_back(
          "the target has been recovered or created anew, and may have lost keys. Empty it, and run the "
          "migration again");
    }
    // One that cannot be carried has been named, with the reason.
    if (with_libraries && slowest_phase() == Phase::kDone && job_.progress.libraries.size() == 0)
      append(found, differing_libraries(from, to));
    const bool inward = !job_.from.is_quorate();
    const Side& other = inward ? job_.from : job_.to;
    if (job_.mode == Mode::kCompare || other.is_quorate() || (inward && job_.mode != Mode::kFollow))
      return found;
    append(found, sentinel_obstacles(other, /*followed=*/inward));
    other_side_.look();
    append(found, other_side_.obstacles((inward ? from : to).shards.size()));
    if (!inward) append(found, other_side_.await_replicas());
    return found;
  });
}

Obstacles CutOver::inspect_target() {
  return guard_ ? or_error("the target cannot be inspected", [&] { return guard_->inspect(); }) : Obstacles();
}

void CutOver::open_target() {
  if (guard_) guard_->release();
}

Obstacles CutOver::lower_write_block() {
  Obstacles found = or_error(
      "part of the source may still refuse writes. The command goes on trying to end that, and after its "
      "exit quorate unfence does",
      [&] { return write_block_->lower(), Obstacles(); });
  if (std::exchange(write_block_left_, !found.empty()) && found.empty())
    fmt::print("This command's fence at the source is gone.\n");
  return found;
}

Obstacles CutOver::inspect(bool with_libraries) {
  if (write_block_left_) lower_write_block();  // A server that stays away is no obstacle to another cut-over.
  Obstacles found = inspect_sides(with_libraries);
  append(found, inspect_target());
  if (job_.mode == Mode::kFollow && job_.blocks_writes) {
    append(found, or_error("the source cannot be made to refuse writes (see --no-fence)",
                           [&] { return write_block_->check(), Obstacles(); }));
  }
  return found;
}

SlotSet CutOver::slots_where(absl::FunctionRef<bool(const ShardProgress&)> test) const {
  SlotSet slots;
  for (std::size_t i = 0; i < shards_.size(); ++i) {
    if (test(shards_[i])) slots = slots | slots_[i];
  }
  return slots;
}

Obstacles CutOver::await_shards() {
  Duration longest = kLongestLastRound;
  for (const ShardProgress& shard : shards_)
    longest =
        std::max<Duration>(longest, kLongestLastRound + shard.pending_lists.load() * kTimePerPendingList);
  for (const Instant start = os::now();; std::this_thread::sleep_for(1ms)) {
    const SlotSet late =
        slots_where([&](const ShardProgress& shard) { return shard.current_as_of.load() < start; });
    const SlotSet incomplete =
        slots_where([](const ShardProgress& shard) { return shard.phase != Phase::kDone; });
    if (!incomplete.empty())
      return {fmt::format("the copy of slots {:.80} is not complete", incomplete.text())};
    if (job_.stopping) return {"the migration has failed"};
    if (late.empty()) return {};
    if (os::now() > start + longest)
      return {fmt::format("the last changes to slots {:.80} did not arrive", late.text())};
  }
}

Obstacles CutOver::await_round() {
  Obstacles found = await_shards();
  for (const Findings* kind : {&job_.progress.keys, &job_.progress.libraries}) {
    if (const std::vector<std::string> some = kind->some(); found.empty() && !some.empty())
      found.push_back("some keys or libraries differ, or cannot be carried. For one, " + some.front());
  }
  return found;
}

Obstacles CutOver::await_quiet() {
  const std::vector<Shard> sources = job_.from.shards();
  const std::vector<std::uint64_t> before = writes_run(job_.from, sources);
  std::this_thread::sleep_for(kQuiet);
  ++job_.write_stops;
  Obstacles found = await_round();
  const std::vector<std::uint64_t> after = writes_run(job_.from, sources);
  SlotSet written;
  for (std::size_t i = 0; i < sources.size(); ++i) {
    if (after[i] != before[i] || job_.from.shards() != sources) written = written | sources[i].slots;
  }
  if (!written.empty())
    found.push_back(fmt::format("the source is still being written to, in slots {:.80}", written.text()));
  return found;
}

// A shard's round shows that the server that it reads is still a primary, and the inspection that no other
// is. So a round must come last, and the write block must have stood through it.
Obstacles CutOver::carry_last_changes() {
  if (job_.blocks_writes) {
    write_block_->raise();
    write_block_gaps_ = write_block_->keep();
    ++job_.write_stops;
  }
  Obstacles found = await_round();
  if (found.empty()) found = inspect_sides(/*with_libraries=*/true);
  if (found.empty()) found = job_.blocks_writes ? await_round() : await_quiet();
  if (found.empty()) found = inspect_target();
  if (found.empty() && job_.blocks_writes) write_block_->confirm();
  return found;
}

Obstacles CutOver::make(bool only_if_quiet) {
  // Whatever can fail does so here, before the source's clients notice anything.
  Obstacles found = inspect(/*with_libraries=*/false);  // One may be on its way until the round has ended.
  job_.cutting_over = found.empty();
  if (found.empty()) found = await_round();
  if (found.empty()) found = inspect_sides(/*with_libraries=*/true);
  if (found.empty() && only_if_quiet)
    found = or_error("the source cannot be inspected", [&] { return await_quiet(); });
  // No length of silence tells an idle source from one whose clients have left.
  if (found.empty() && only_if_quiet && job_.blocks_writes)
    found = {"only Ctrl-C may make the source refuse writes"};
  if (found.empty()) {
    found = or_error("the source could not be made to refuse writes", [&] { return carry_last_changes(); });
    if (!found.empty() && job_.blocks_writes) append(found, lower_write_block());
  }
  job_.cutting_over = false;
  return found;
}

}  // namespace quorate::migrate
