#include "base/seat_shares.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kShares = 16;
constexpr Duration kTimePerSeat = 10us;  // A count visits every connection, so a large one stands for longer.

}  // namespace

void SeatShares::count(const std::vector<std::uint64_t>& ids, const SeatOf& seat_of, Instant now) {
  count_again_at_ = now + kTimePerSeat * static_cast<std::int64_t>(ids.size());
  std::vector<std::pair<std::uint64_t, Seat>> seated;
  for (const std::uint64_t id : ids) {
    if (const std::optional<Seat> seat = seat_of(id)) seated.emplace_back(id, *seat);
  }
  std::ranges::sort(seated, std::greater(),
                    [](const auto& each) { return std::pair(each.second.in_use, each.second.active_at); });
  holders_.clear();
  for (const auto& [id, seat] : seated) {
    Holder& holder = holders_[std::string(seat.holder)];
    holder.powerless |= seat.powerless;
    holder.seated.push_back(id);
  }
}

std::optional<std::uint64_t> SeatShares::take(std::uint64_t newcomer, std::string_view user,
                                              const SeatOf& seat_of, std::size_t seats) {
  const std::size_t share = std::max<std::size_t>(seats / kShares, 1);
  Holder& own = holders_[std::string(user)];
  auto& [name, most] = *std::ranges::max_element(holders_, {}, [](const auto& entry) {
    return std::pair(entry.second.powerless && !entry.second.seated.empty(), entry.second.seated.size());
  });
  const auto must_yield = [&, &most = most] {
    return most.powerless ? !most.seated.empty() : own.seated.size() < share && most.seated.size() > share;
  };
  while (must_yield()) {
    const std::uint64_t id = most.seated.back();
    most.seated.pop_back();
    const std::optional<Seat> seat = seat_of(id);
    if (!seat || seat->holder != name) continue;
    own.seated.insert(own.seated.begin(), newcomer);
    return id;
  }
  return std::nullopt;
}

}  // namespace quorate
