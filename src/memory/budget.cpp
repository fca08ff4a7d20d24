#include "memory/budget.h"

namespace quorate::memory {
namespace {

// Neither a thread nor a network fills fresh memory faster.
constexpr std::int64_t kFastestBytesPerMicrosecond = 4000;
constexpr Duration kShortestGap = 4ms;
constexpr Duration kLongestGap = 1s;
// Looking at a descriptor takes under half a microsecond, so a usual reading takes a millisecond at most.
constexpr std::size_t kMostDescriptors = 2048;
constexpr Duration kTimePerDescriptor = 1ms;
constexpr Duration kTimePerWatchedDescriptor = 8us;

}  // namespace

void Budget::set_total(std::size_t bytes) {
  if (std::exchange(total_, bytes) != bytes) read_at_ = {};
}

void Budget::bound_room(std::int64_t bytes) {
  new_bound_ = bytes;
  read_at_ = {};
}

std::int64_t Budget::kept_from(Rank rank) const {
  const auto for_data = static_cast<std::int64_t>(reserve_of(total_) / 4);
  return rank == Rank::kCache ? 4 * for_data : rank == Rank::kClients ? 2 * for_data : for_data;
}

std::size_t Budget::allowance(const Part& part, std::size_t held) const {
  const std::int64_t bytes = static_cast<std::int64_t>(held) + room_ - kept_from(part.rank);
  if (std::cmp_greater(bytes, least())) return bytes;
  // A flood must not cost other clients their writes. So clients give up most of their least allowance, if
  // that is enough to leave some room.
  const std::int64_t to_the_end = static_cast<std::int64_t>(held) + room_ - kept_from(Rank::kWork) / 4;
  const bool saves_writes = part.rank == Rank::kClients && std::cmp_greater(to_the_end, least() / 4);
  return saves_writes ? std::min<std::size_t>(to_the_end, least()) : least();
}

// What the parts are about to free.
std::size_t Budget::excess() const {
  std::size_t bytes = 0;
  for (const Part& part : parts_) {
    if (part.rank == Rank::kWork) continue;
    const std::size_t held = part.held();
    bytes += held - std::min(held, allowance(part, held));
  }
  return bytes;
}

bool Budget::must_watch_sockets() const {
  const std::int64_t spare = room_ - kept_from(Rank::kClients);
  const std::size_t most = reading_.in_sockets + reading_.unseen;
  return std::cmp_greater(most, spare / 2) && most > least() / 2;
}

// The parts may know of more than is resident: pages that they have yet to touch, or that are swapped out.
void Budget::measure(std::size_t descriptors) {
  reading_ = meter_.read(descriptors);
  std::size_t explained = 0;
  std::size_t for_input = 0;
  for (const Part& part : parts_) {
    explained += part.held();
    if (part.for_input) for_input += part.for_input();
  }
  const std::size_t filled = std::min(for_input, reading_.unread);
  used_ = std::max(reading_.used() + for_input, explained) - filled;
  const auto charged = static_cast<std::int64_t>(reading_.used());
  if (new_bound_) bound_ = charged + *std::exchange(new_bound_, {});
  room_ = std::min(static_cast<std::int64_t>(total_ - reserve_of(total_) - used_),
                   bound_ - charged - static_cast<std::int64_t>(for_input - filled));
}

bool Budget::tick(Instant now) {
  if (now < read_at_) return false;
  const Duration gap = now - std::exchange(last_read_at_, now);
  measure(std::min<std::size_t>(gap / (must_watch_sockets() ? kTimePerWatchedDescriptor : kTimePerDescriptor),
                                kMostDescriptors));
  // What the machine's sockets have gained may all be in this process's.
  if (must_watch_sockets() && reading_.unseen > least_unseen_ + least() / 2) {
    measure(SIZE_MAX);
    least_unseen_ = reading_.unseen;
  }
  least_unseen_ = std::min(least_unseen_, reading_.unseen);
  if (room_ < kept_from(Rank::kWork) || excess() > 0) {
    meter_.return_freed_memory();
    measure(0);
  }
  exhausted_ = room_ + static_cast<std::int64_t>(excess()) < (exhausted_ ? kept_from(Rank::kWork) / 4 : 0);
  for (const Part& part : parts_) {
    if (part.allow) part.allow(allowance(part, part.held()));
  }
  const Duration longest =
      must_watch_sockets() ? kTimePerWatchedDescriptor * std::int64_t{kMostDescriptors} : kLongestGap;
  read_at_ = now + std::clamp(Duration((room_ - kept_from(Rank::kWork)) / kFastestBytesPerMicrosecond),
                              kShortestGap, longest);
  return true;
}

std::vector<std::pair<std::string_view, std::size_t>> Budget::parts() const {
  std::vector<std::pair<std::string_view, std::size_t>> all;
  std::size_t other = used_;
  for (const Part& part : parts_) other -= std::min(other, all.emplace_back(part.name, part.held()).second);
  all.emplace_back("other", other);
  return all;
}

}  // namespace quorate::memory
