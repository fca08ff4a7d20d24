#include "base/connection_quota.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kShares = 16;
// A count visits every connection, so a large one stands for longer.
constexpr Duration kTimePerConnection = 10us;

}  // namespace

void ConnectionQuota::count(const std::vector<std::uint64_t>& ids, const UseOf& use_of, Instant now) {
  count_again_at_ = now + kTimePerConnection * static_cast<std::int64_t>(ids.size());
  std::vector<std::pair<std::uint64_t, Use>> connections;
  for (const std::uint64_t id : ids) {
    if (const std::optional<Use> use = use_of(id)) connections.emplace_back(id, *use);
  }
  std::ranges::sort(connections, std::greater(),
                    [](const auto& each) { return std::pair(each.second.in_use, each.second.active_at); });
  holders_.clear();
  for (const auto& [id, use] : connections) {
    Holder& holder = holders_[std::string(use.holder)];
    holder.powerless |= use.powerless;
    holder.connections.push_back(id);
  }
}

std::optional<std::uint64_t> ConnectionQuota::take(std::uint64_t newcomer, std::string_view user,
                                                   const UseOf& use_of, std::size_t limit) {
  const std::size_t share = std::max<std::size_t>(limit / kShares, 1);
  Holder& own = holders_[std::string(user)];
  auto& [name, most] = *std::ranges::max_element(holders_, {}, [](const auto& entry) {
    return std::pair(entry.second.powerless && !entry.second.connections.empty(),
                     entry.second.connections.size());
  });
  const auto must_yield = [&, &most = most] {
    return most.powerless ? !most.connections.empty()
                          : own.connections.size() < share && most.connections.size() > share;
  };
  while (must_yield()) {
    const std::uint64_t id = most.connections.back();
    most.connections.pop_back();
    const std::optional<Use> use = use_of(id);
    if (!use || use->holder != name) continue;
    own.connections.insert(own.connections.begin(), newcomer);
    return id;
  }
  return std::nullopt;
}

}  // namespace quorate
