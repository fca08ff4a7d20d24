#include "node/clients/clients.h"

#include <algorithm>
#include <ranges>

#include "commands/access/users.h"
#include "os/clock.h"
#include "os/log.h"
#include "os/socket.h"

namespace quorate::node {
namespace {

constexpr std::size_t kMaxReservedDescriptors = 1024;  // For links, knocks and files.
constexpr std::size_t kReservedConnections = 32;
constexpr std::size_t kOnlyForTrials = 8;  // So that any user can log in, and claim its share.
// Clients that have taken none of a large reply for this many seconds may together hold about this much.
constexpr int kStalledAfterChecks = 2;
constexpr std::size_t kLargeUnread = 1 << 20;
constexpr std::size_t kMaxStalledBytes = 256 << 20;
constexpr std::size_t kWorthRecounting = 8 << 20;
constexpr Duration kLongestTrial = 1s;
constexpr Duration kTimeToAuthenticate = 60s;

}  // namespace

Clients::Clients(commands::Executor& executor, const Settings& settings, Stats& stats)
    : executor_(executor), settings_(settings), stats_(stats), descriptors_(os::raise_descriptor_limit()) {}

std::size_t Clients::limit() const {
  return std::min({settings_.maxclients, descriptors_ - std::min(descriptors_ / 4, kMaxReservedDescriptors),
                   settings_.tls_for_clients() ? most_tls_sessions() : SIZE_MAX});
}

std::size_t Clients::reserve_size() const { return std::min(kReservedConnections, descriptors_ / 16); }

bool Clients::admit_to_reserve(Connection& client) {
  const std::size_t taken = std::ranges::count(past_limit_, Connection::Quota::kReserved, &Connection::quota);
  if (taken < reserve_size()) client.quota = Connection::Quota::kReserved;
  return taken < reserve_size();
}

bool Clients::make_room() {
  if (is_below_limit() || past_limit_.size() < reserve_size() + kOnlyForTrials) return true;
  Connection* const oldest = longest_on_trial();
  if (oldest != nullptr && !may_run(*oldest, nullptr)) end_trial(*oldest);
  return oldest != nullptr;
}

Connection* Clients::longest_on_trial() const {
  const auto found = std::ranges::find(past_limit_, Connection::Quota::kOnTrial, &Connection::quota);
  return found == past_limit_.end() ? nullptr : *found;
}

// It gets no error. The client would take one for the reply to its next request, which may be a repeat (S23).
void Clients::end_trial(Connection& client) {
  if (!client.ending()) ++stats_.connections_rejected;
  drop(client);
}

Instant Clients::end_long_trials(Instant now) {
  while (Connection* const client = longest_on_trial()) {
    if (now < client->opened_at + kLongestTrial) return client->opened_at + kLongestTrial;
    if (!may_run(*client, nullptr)) end_trial(*client);
  }
  return kNever;
}

std::optional<ConnectionQuota::Use> Clients::use_of(std::uint64_t id) const {
  const auto found = open_.find(id);
  if (found == open_.end()) return std::nullopt;
  const Connection& client = *found->second;
  const bool taken = client.extras_or_null && !client.extras_or_null->share_of.empty();
  if (client.quota != Connection::Quota::kOrdinary || !(client.authenticated || taken)) return std::nullopt;
  const bool in_use = client.state != Connection::State::kRunning || client.has_held_replies() ||
                      client.subscriptions || client.gateway || client.monitoring;
  return ConnectionQuota::Use{taken ? client.extras_or_null->share_of : client.user->name,
                              !taken && client.user->powerless, in_use, client.active_at};
}

bool Clients::may_run(Connection& client, const commands::Prepared* request) {
  if (!is_below_limit()) {
    if (may_run_past_limit(client, request)) return true;
    if (!client.authenticated || client.user->powerless) return false;
    const auto other = quota_.yield_to(client.id, client.user->name, open_,
                                       std::bind_front(&Clients::use_of, this), limit(), os::now());
    if (!other) return false;
    client.extras().share_of = client.user->name;
    drop(*open_.at(*other));
  }
  client.quota = Connection::Quota::kOrdinary;
  std::erase(past_limit_, &client);
  return true;
}

bool Clients::may_run_past_limit(Connection& client, const commands::Prepared* request) {
  using enum commands::Group;
  if (request == nullptr) return false;
  if (client.quota == Connection::Quota::kReserved)
    return !request->slot || request->command->has(commands::kAdmin);
  const commands::Command* const command = request->command;
  if (command == nullptr) return false;
  const bool operates = command->has(commands::kAdmin | commands::kOperates);
  if (operates && client.authenticated && request->fault == commands::Prepared::Fault::kNone &&
      executor_.permits(client, *request))
    return admit_to_reserve(client);
  return operates || command->has(commands::kNoAuth) || command->group == kCluster ||
         command->group == kServer;
}

void Clients::add(std::unique_ptr<Connection> client, Instant now) {
  if (!is_below_limit()) {
    client->quota = Connection::Quota::kOnTrial;
    past_limit_.push_back(client.get());
  }
  ++stats_.connections_accepted;
  client->pay_for_input(receive_pool_);
  client->id = ++last_id_;
  client->opened_at = client->map_fetched_at = client->map_shown_at = client->active_at = client->trusted_at =
      now;
  client->has_session = true;
  executor_.open(*client);
  open_[last_id_] = std::move(client);
}

void Clients::drop(Connection& client) {
  if (std::exchange(client.state, Connection::State::kClosed) == Connection::State::kClosed) return;
  client.close();
  if (client.quota != Connection::Quota::kOrdinary) std::erase(past_limit_, &client);
  counted_bytes_ -= std::exchange(client.counted_bytes, 0);
  dropped_.push_back(std::move(open_.extract(client.id).mapped()));
}

void Clients::drop_subscribers() {
  std::vector<Connection*> subscribers;
  for (const auto& [id, client] : open_) {
    if (client->subscriptions) subscribers.push_back(client.get());
  }
  for (Connection* client : subscribers) drop(*client);
}

void Clients::end_session(Connection& client) {
  if (std::exchange(client.has_session, false)) executor_.close(client);
}

std::size_t Clients::recount() {
  counted_bytes_ = 0;
  for (const auto& [id, client] : open_) counted_bytes_ += client->counted_bytes = memory_of(*client);
  return counted_bytes_;
}

// It goes a tenth below the limit, so that the next pass over all clients is some way off.
void Clients::shed(const Connection* spared) {
  const std::size_t goal = memory_for_buffers() / 10 * 9;
  if (recount() <= goal) return;
  std::vector<Connection*> largest_first;
  for (const auto& [id, client] : open_) largest_first.push_back(client.get());
  std::ranges::sort(largest_first, std::greater(), &Connection::counted_bytes);
  // Those who have not logged in keep a small share at most, so that they cannot push out the others.
  std::size_t strangers_bytes = 0;
  for (Connection* client : largest_first | std::views::reverse) {
    if (client->authenticated || client == spared) continue;
    strangers_bytes += client->counted_bytes;
    if (strangers_bytes > settings_.client_memory / 20)
      close_for_memory(*client, "had not logged in, and client-memory is full");
  }
  for (Connection* client : largest_first) {
    if (counted_bytes_ <= goal) break;
    if (client != spared && client->state != Connection::State::kClosed)
      close_for_memory(*client, "the most of any, and client-memory is full");
  }
}

void Clients::shed_for_budget(const Connection* spared) {
  recount();
  std::vector<memory::ClientRoom::Holder> holders;
  for (const auto& [id, client] : open_)
    holders.push_back({id, client->fd(), client->counted_bytes, !client->authenticated});
  for (const std::uint64_t id : room_.choose(std::move(holders))) {
    if (Connection& client = *open_.at(id); &client != spared)
      close_for_memory(client, "and more in its socket, and the node's memory is full");
  }
}

void Clients::shed_stalled() {
  if (counted_bytes_ <= kWorthRecounting || recount() <= kMaxStalledBytes) return;
  std::vector<Connection*> stalled;
  for (const auto& [id, client] : open_) {
    const std::uint64_t mark = client->position + client->backlog() - client->unsent();
    const bool moved = std::exchange(client->traffic_mark, mark) != mark;
    const bool stuck = !moved && client->congested() && client->unsent() > kLargeUnread;
    client->stalled_checks = stuck ? std::min(client->stalled_checks + 1, kStalledAfterChecks) : 0;
    if (client->stalled_checks == kStalledAfterChecks) stalled.push_back(client.get());
  }
  std::ranges::sort(stalled, {}, &Connection::counted_bytes);
  std::size_t smaller = 0;
  for (Connection* client : stalled) {
    const std::size_t held = client->counted_bytes;
    if (smaller > kMaxStalledBytes) close_for_memory(*client, "and was one of many that did not read");
    smaller += held;
  }
}

void Clients::close_for_memory(Connection& client, std::string_view why) {
  ++stats_.clients_closed_for_memory;
  if (const Instant now = os::now(); now >= quiet_until_) {
    quiet_until_ = now + 1s;
    os::log_warning("Closed the client at {}: it held {} bytes, {}",
                    os::Endpoint::peer_of(client.fd()).address().text(), client.counted_bytes, why);
  }
  room_.abandon(client.fd());
  drop(client);
}

Instant Clients::tick(Instant now) {
  if (now >= next_idle_check_) {
    next_idle_check_ = now + 1s;
    shed_stalled();
    close_idle(now);
  }
  const Instant due = end_long_trials(now);
  if (dropped_.empty()) return due;
  for (std::unique_ptr<Connection>& client : std::exchange(dropped_, {})) {
    end_session(*client);
    if (client->has_held_replies() || client->listed || (client->claim && client->claim->is_waiting()))
      dropped_.push_back(std::move(client));
  }
  return due;
}

void Clients::close_idle(Instant now) {
  const bool limited = settings_.idle_timeout > 0us;
  if (!limited && now < next_stranger_check_) return;
  next_stranger_check_ = now + 10s;
  std::vector<Connection*> idle;
  for (const auto& [id, client] : open_) {
    const bool quiet = client->state == Connection::State::kRunning && client->unsent() == 0 &&
                       !client->subscriptions && !client->gateway && !client->tool && !client->monitoring;
    if (client->authenticated) client->trusted_at = now;
    const bool stranger = !client->authenticated && now - client->trusted_at > kTimeToAuthenticate;
    if (stranger || (limited && quiet && now - client->active_at > settings_.idle_timeout))
      idle.push_back(client.get());
  }
  for (Connection* client : idle) drop(*client);
}

}  // namespace quorate::node
