// Who may stay once the gateway has its most clients. A further one is on trial, which lasts long enough for
// a health check, or for a login that claims its user's share. Subscribers' links are shared in the same way.
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

constexpr Duration kLongestTrial = 1s;

}  // namespace

void Clients::seat_or_try(Client& client) {
  if (open_ < options_.max_clients) return seat(client);
  if (on_trial_.size() == options_.max_on_trial) end_trial(*on_trial_.front());
  on_trial_.push_back(&client);
}

void Clients::seat(Client& client) {
  std::erase(on_trial_, &client);
  client.seated = true;
  ++open_;
  ++parts_.dialler.stats.connections;
}

void Clients::unseat(Client& client) {
  std::exchange(client.seated, false) ? void(--open_) : void(std::erase(on_trial_, &client));
}

void Clients::end_trial(Client& client) {
  ++parts_.dialler.stats.rejected;
  if (client.socket != nullptr) std::exchange(client.socket, nullptr)->turn_away();
  close(client);
}

Instant Clients::end_long_trials(Instant now) {
  while (!on_trial_.empty()) {
    Client& oldest = *on_trial_.front();
    if (now < oldest.opened_at + kLongestTrial) return oldest.opened_at + kLongestTrial;
    open_ < options_.max_clients ? seat(oldest) : end_trial(oldest);
  }
  return kNever;
}

// Those who owe a login count as one user.
std::optional<SeatShares::Seat> Clients::seat_of(std::uint64_t id) const {
  const auto found = clients_.find(id);
  if (found == clients_.end() || !found->second->seated) return std::nullopt;
  const Client& client = *found->second;
  const std::string_view holder = !client.share_of.empty() ? client.share_of
                                  : is_stranger(client)    ? std::string_view()
                                                        : (client.login ? client.login : anonymous_)->name();
  const bool in_use = !client.quiet() || client.wait != Client::Wait::kNone || client.subscribed();
  return SeatShares::Seat{.holder = holder, .in_use = in_use, .active_at = client.active_at};
}

bool Clients::claim_seat(Client& client, const Login& login) {
  if (client.seated) return true;
  if (open_ >= options_.max_clients) {
    const auto id =
        shares_.yield_to(client.id, login.name(), clients_, std::bind_front(&Clients::seat_of, this),
                         options_.max_clients, parts_.dialler.host.now());
    if (!id) {
      ++parts_.dialler.stats.rejected;
      unseat(client);
      client.closing = true;
      return false;
    }
    Client& other = *clients_.at(*id);
    unseat(other);
    other.doomed = true;
    look_again(other);
    client.share_of = login.name();
  }
  seat(client);
  return true;
}

bool Clients::claim_link(const Client& client) {
  const Dialler& dialler = parts_.dialler;
  const auto seat_of_link = [&](std::uint64_t link) -> std::optional<SeatShares::Seat> {
    const auto holder = dialler.subscriber_links.find(link);
    if (holder == dialler.subscriber_links.end() || subscriber_of(holder->second) == nullptr)
      return std::nullopt;
    return clients_.at(holder->second)->doomed ? std::nullopt : seat_of(holder->second);
  };
  const std::optional<SeatShares::Seat> own = seat_of(client.id);
  if (!own) return false;
  const auto link = link_shares_.yield_to(dialler.last_link + 1, own->holder, dialler.subscriber_links,
                                          seat_of_link, options_.max_subscriber_links, dialler.host.now());
  if (link) clients_.at(dialler.subscriber_links.at(*link))->on_subscription_broken();
  return link.has_value();
}

}  // namespace quorate::gateway
