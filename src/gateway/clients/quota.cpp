// Who may stay once the gateway has its most clients. A further one is on trial, which lasts long enough for
// a health check, or for a login that claims its user's share.
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

constexpr Duration kLongestTrial = 1s;
constexpr std::size_t kMostHungUp = 4096;

}  // namespace

// A client with a short timeout cannot be told from one that closes right behind its requests. So only so
// many stay, and none keeps a live client out.
void Clients::keep_after_hang_up(Client& client) {
  if (hung_up_.size() >= std::min(kMostHungUp, options_.max_clients / 4)) close_one_that_hung_up();
  hung_up_.insert(client.id);
}

void Clients::close_one_that_hung_up() {
  if (!hung_up_.empty()) close(*clients_.at(*hung_up_.begin()));
}

void Clients::admit_or_try(Client& client) {
  if (!has_a_seat()) close_one_that_hung_up();
  if (has_a_seat()) return admit(client);
  if (on_trial_.size() == options_.max_on_trial) end_trial(*on_trial_.front());
  on_trial_.push_back(&client);
}

void Clients::admit(Client& client) {
  std::erase(on_trial_, &client);
  client.admitted = true;
  ++open_;
  ++parts_.dialler.stats.connections;
}

void Clients::uncount(Client& client) {
  hung_up_.erase(client.id);
  std::exchange(client.admitted, false) ? void(--open_) : void(std::erase(on_trial_, &client));
}

// It gets no error. The client would take one for the reply to its next request, which may be a repeat (S23).
void Clients::end_trial(Client& client) {
  ++parts_.dialler.stats.rejected;
  close(client);
}

Instant Clients::end_long_trials(Instant now) {
  while (!on_trial_.empty()) {
    Client& oldest = *on_trial_.front();
    if (now < oldest.opened_at + kLongestTrial) return oldest.opened_at + kLongestTrial;
    has_a_seat() ? admit(oldest) : end_trial(oldest);
  }
  return kNever;
}

// Those who owe a login count as one user.
std::optional<ConnectionQuota::Use> Clients::use_of(std::uint64_t id) const {
  const auto found = clients_.find(id);
  if (found == clients_.end() || !found->second->admitted) return std::nullopt;
  const Client& client = *found->second;
  const std::string_view holder = !client.share_of.empty() ? client.share_of
                                  : is_stranger(client)    ? std::string_view()
                                                        : (client.login ? client.login : anonymous_)->name();
  const bool in_use = !client.quiet() || client.wait != Client::Wait::kNone || client.subscribed();
  return ConnectionQuota::Use{.holder = holder, .in_use = in_use, .active_at = client.active_at};
}

bool Clients::claim_share(Client& client, const Login& login) {
  if (client.admitted) return true;
  if (!has_a_seat()) {
    const auto id =
        quota_.yield_to(client.id, login.name(), clients_, std::bind_front(&Clients::use_of, this),
                        options_.max_clients, parts_.dialler.host.now());
    if (!id) {
      ++parts_.dialler.stats.rejected;
      uncount(client);
      client.closing = true;
      return false;
    }
    Client& other = *clients_.at(*id);
    uncount(other);
    other.doomed = true;
    look_again(other);
    client.share_of = login.name();
  }
  admit(client);
  return true;
}

}  // namespace quorate::gateway
