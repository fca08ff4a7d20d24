#include "replication/compaction_policy.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {
namespace {

// A short log makes for a quick restart, and a long one for cheap writes. It is kept to this fraction of the
// data while snapshots then average no more than this rate. Under faster writes it grows to the data's size
// or, where that is little disk, to this multiple.
constexpr std::uint64_t kShortLog = 8;
constexpr std::uint64_t kCompactedBytesPerMicrosecond = 3;
constexpr std::uint64_t kLongLog = 8;
// A log of this many times the longest waits for its turn no more.
constexpr std::uint64_t kOverdue = 2;
// Spares that the log has not used in this many times the last gap between compactions are not needed.
constexpr int kCyclesOfSpares = 3;
// One copy's disk slows its shard for no longer than this.
constexpr Duration kLongestWaitForRoom = 5s;

}  // namespace

CompactionPolicy::CompactionPolicy(const Options& options, const Dataset& dataset, const Disk& disk,
                                   Random& random)
    : options_(options), dataset_(dataset), disk_(disk), random_(random), slack_(1 + random.fraction() / 2) {}

void CompactionPolicy::expect_more_log(Instant now) {
  spares_expire_at_ = now + kCyclesOfSpares * (now - std::exchange(cycle_began_at_, now));
}

void CompactionPolicy::began() {
  spares_expire_at_ = {};
  work_at_snapshot_ = dataset_.hidden_work();
  most_before_ = std::max(most_before_, std::exchange(most_data_, dataset_.snapshot_bytes()));
}

void CompactionPolicy::published(Instant now) {
  most_before_ = 0;
  compacted_at_ = now;
  slack_ = 1 + random_.fraction() / 2;
}

std::uint64_t CompactionPolicy::reclaimable() const {
  const std::uint64_t data = dataset_.snapshot_bytes();
  return disk_.log_space() + std::max({most_before_, most_data_, data}) - data;
}

std::uint64_t CompactionPolicy::space_needed(const Disk::Space& space) const {
  return dataset_.snapshot_bytes() / 4 * 5 + 2 * space.margin;
}

// The log grows by up to half the data while a snapshot is written. It may take half of the space beyond
// that, since other nodes may share the disk.
bool CompactionPolicy::short_of_space() const {
  const std::optional<Disk::Space> space = disk_.space();
  if (!space) return false;
  const std::uint64_t data = dataset_.snapshot_bytes();
  const auto log = static_cast<std::uint64_t>(static_cast<double>(disk_.log_space()) * slack_);
  if (log + data / 2 + space_needed(*space) < space->available) return false;
  // Near the end of its room it takes what little it can get.
  const bool last_chance = space->available < space_needed(*space);
  return reclaimable() > space->margin / 4 + data / kShortLog / (last_chance ? 4 : 1) &&
         data < space->available;
}

// It may take a third of what is to spare.
bool CompactionPolicy::has_room_for_old_log() const {
  const std::optional<Disk::Space> space = disk_.space();
  const std::uint64_t logs = disk_.old_log().space + disk_.log_space();
  return !disk_.failing() &&
         (!space || 2 * logs + dataset_.snapshot_bytes() / 2 + space_needed(*space) < space->available);
}

// They take no more than the next log can, and at most half of what the next compaction leaves free.
std::uint64_t CompactionPolicy::spare_bytes(Instant now) const {
  if (now >= spares_expire_at_ || disk_.failing()) return 0;
  const std::uint64_t data = dataset_.snapshot_bytes();
  const std::uint64_t least = options_.compact_after_bytes;
  const std::uint64_t next_log = 2 * std::max({data, least, kLongLog * std::min(data, least)});
  const std::optional<Disk::Space> space = disk_.space();
  if (!space) return next_log;
  const std::uint64_t needed = data / 2 + space_needed(*space);
  return std::min(next_log, (space->available - std::min(space->available, needed)) / 2);
}

CompactionPolicy::Due CompactionPolicy::due(Instant now) const {
  if (short_of_space()) return Due::kAtOnce;
  const std::uint64_t to_load = reclaimable() + dataset_.hidden_work() - work_at_snapshot_;
  const auto log = static_cast<std::uint64_t>(static_cast<double>(to_load) / slack_);
  if (log <= options_.compact_after_bytes) return Due::kNo;
  const std::uint64_t data = dataset_.snapshot_bytes();
  const auto is_long = [&](std::uint64_t times) {
    return to_load > times * data && log > times * kLongLog * std::min(data, options_.compact_after_bytes);
  };
  if (is_long(kOverdue) && log > kOverdue * options_.compact_after_bytes) return Due::kAtOnce;
  const bool rested = now >= compacted_at_ + Duration(data / kCompactedBytesPerMicrosecond);
  return (rested ? log > data / kShortLog : is_long(1)) ? Due::kInTurn : Due::kNo;
}

// Writes wait only for a shortage of their own making. A disk that is tight with a short log would hold them
// up at every snapshot.
void CompactionPolicy::judge_room(bool compacting, Instant now) {
  const std::optional<Disk::Space> space = disk_.space();
  const bool enough = !space || space->available >= space_needed(*space);
  const bool outrun = !enough && compacting && disk_.log_space() > dataset_.snapshot_bytes() / 2 &&
                      space->available + disk_.log_space() >= space_needed(*space);
  waited_for_since_ = outrun ? std::min(waited_for_since_, now) : kNever;
  room_ = enough                                                    ? Room::kEnough
          : outrun && now - waited_for_since_ < kLongestWaitForRoom ? Room::kSoon
                                                                    : Room::kNone;
}

}  // namespace quorate::replication
