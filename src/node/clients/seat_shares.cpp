#include "node/clients/seat_shares.h"

#include <algorithm>

#include "commands/access/users.h"

namespace quorate::node {
namespace {

constexpr std::size_t kShares = 16;
constexpr Duration kTimePerSeat = 10us;  // A count visits every connection, so a large one stands for longer.

bool took_seat(const Connection& client) {
  return client.extras_or_null && !client.extras_or_null->share_of.empty();
}

bool is_seated(const Connection& client) {
  return client.seat == Connection::Seat::kOrdinary && (client.authenticated || took_seat(client));
}

const std::string& holder_of(const Connection& client) {
  return took_seat(client) ? client.extras_or_null->share_of : client.user->name;
}

}  // namespace

void SeatShares::count(const Connections& open) {
  std::vector<const Connection*> seated;
  for (const auto& [id, client] : open) {
    if (is_seated(*client)) seated.push_back(client.get());
  }
  // Closing one that waits for a reply, subscribes or is a gateway's does more harm.
  std::ranges::sort(seated, std::greater(), [](const Connection* client) {
    const bool in_use = client->state != Connection::State::kRunning || client->has_held_replies() ||
                        client->subscriptions || client->gateway;
    return std::pair(in_use, client->active_at);
  });
  holders_.clear();
  for (const Connection* client : seated) {
    Holder& holder = holders_[holder_of(*client)];
    holder.powerless |= !took_seat(*client) && client->user->powerless;
    holder.seated.push_back(client->id);
  }
}

Connection* SeatShares::yield_to(Connection& newcomer, const Connections& open, std::size_t seats,
                                 Instant now) {
  if (!newcomer.authenticated || newcomer.user->powerless) return nullptr;
  if (now >= count_again_at_) {
    count(open);
    count_again_at_ = now + kTimePerSeat * static_cast<std::int64_t>(open.size());
  }
  const std::size_t share = std::max<std::size_t>(seats / kShares, 1);
  Holder& own = holders_[newcomer.user->name];
  auto& [name, most] = *std::ranges::max_element(holders_, {}, [](const auto& entry) {
    return std::pair(entry.second.powerless && !entry.second.seated.empty(), entry.second.seated.size());
  });
  const auto must_yield = [&, &most = most] {
    return most.powerless ? !most.seated.empty() : own.seated.size() < share && most.seated.size() > share;
  };
  while (must_yield()) {
    const auto found = open.find(most.seated.back());
    most.seated.pop_back();
    if (found == open.end() || !is_seated(*found->second) || holder_of(*found->second) != name) continue;
    own.seated.insert(own.seated.begin(), newcomer.id);
    newcomer.extras().share_of = newcomer.user->name;
    return found->second.get();
  }
  return nullptr;
}

}  // namespace quorate::node
