#include "cluster/state/motion.h"

#include "base/random.h"
#include "base/testing.h"

namespace quorate::cluster {
namespace {

// Of chosen fields and not of the encoding, which a later release may extend.
std::uint16_t check_of(const Record& record) {
  std::uint64_t sum = record.tenure.value;
  for (const Member& member : record.in_sync) sum = Random(sum + member.copy.value)();
  return static_cast<std::uint16_t>(sum % 16384);
}

}  // namespace

Motion motion_between(const Record* base, const Record& record) {
  if (!base || base->epoch >= record.epoch || record.retired()) return {.whole = record};
  Motion motion{.base = base->epoch,
                .steps = ballot_number_of(record.epoch) - ballot_number_of(base->epoch),
                .check = check_of(record),
                .since = record.primary().since};
  for (const Member& member : record.in_sync) {
    const Member* kept = base->find(member.copy);
    motion.order.push_back(static_cast<std::uint8_t>(
        kept ? kept - base->in_sync.data() : std::ssize(base->in_sync) + std::ssize(motion.admitted)));
    if (!kept) motion.admitted.push_back(member);
  }
  if (record.sidelined != base->sidelined) motion.sidelined = record.sidelined;
  if (record.leaders.size() > base->leaders.size())
    motion.leaders.assign(record.leaders.begin() + std::ssize(base->leaders), record.leaders.end());
  return result_of(motion, base) == record ? motion : Motion{.whole = record};
}

std::optional<Record> result_of(const Motion& motion, const Record* held) {
  if (motion.whole) return motion.whole;
  const bool any_base = QUORATE_BROKEN("S20_base");
  if (!held || (held->epoch != motion.base && !any_base)) return std::nullopt;
  const Record& base = *held;
  Record record = base;
  record.epoch = motion.epoch();
  record.in_sync.clear();
  for (const std::size_t place : motion.order) {
    if (place >= base.in_sync.size() + motion.admitted.size()) return std::nullopt;
    record.in_sync.push_back(place < base.in_sync.size() ? base.in_sync[place]
                                                         : motion.admitted[place - base.in_sync.size()]);
  }
  if (record.retired()) return std::nullopt;
  record.in_sync.front().since = motion.since;
  if (motion.order.front() != 0) record.tenure = Tenure(record.epoch.value);
  if (motion.sidelined) record.sidelined = *motion.sidelined;
  record.leaders.insert(record.leaders.end(), motion.leaders.begin(), motion.leaders.end());
  return record.valid() && (check_of(record) == motion.check || any_base) ? std::optional(std::move(record))
                                                                          : std::nullopt;
}

}  // namespace quorate::cluster
