// The life of clients: their waits, their memory and their end. dispatch.cpp has their requests.
#include "gateway/clients/clients.h"

#include <fmt/core.h>

#include <algorithm>

namespace quorate::gateway {
namespace {

using Wait = Client::Wait;

constexpr std::size_t kMaxUnsent = 1 << 20;
constexpr std::size_t kMaxBytesInFlight =
    16 << 20;  // Of requests, and of the replies that they are likely to get.
constexpr Duration kTimeToLogIn = 60s;

// A request that is still arriving and a transaction are each copied twice before they are freed.
std::size_t copies_to_come(const Client& client, std::size_t unfinished) {
  return 2 * (unfinished + (client.transaction ? client.transaction->commands.size() : 0));
}

}  // namespace

SocketUser& Clients::add(Socket& socket, Endpoints endpoints) {
  Client& client = *(clients_[++last_id_] = std::make_unique<Client>(*this, socket, std::move(endpoints)));
  client.id = last_id_;
  client.opened_at = client.active_at = client.trusted_at = parts_.dialler.host.now();
  admit_or_try(client);
  return client;
}

void Clients::take_in(Client& client, std::uint64_t id) {
  if (id <= last_id_ && !clients_.contains(id)) {
    auto entry = clients_.extract(client.id);
    entry.key() = client.id = id;
    clients_.insert(std::move(entry));
  }
  if (!client.admitted) admit(client);
  if (draining_) drain(client);
}

void Clients::stay(Client& client) {
  client.leaving = false;
  look_again(client);
}

void Clients::drain() {
  draining_ = true;
  for (const auto& [id, client] : clients_) {
    if (client->socket != nullptr) drain(*client);
  }
}

void Clients::drain(Client& client) {
  client.socket->pause_input(true);
  client.input_ended = true;
  client.active_at = parts_.dialler.host.now();
  parts_.forwarder.unblock(client);
  look_again(client);
}

void Clients::close_subscribers() {
  for (const auto& [id, client] : clients_) {
    if (client->subscribed()) client->on_subscription_broken();
  }
}

// When memory runs short, each client is down to one request at a time.
bool Clients::has_room(const Client& client) const {
  const std::size_t in_flight = std::max(client.requests(), client.replies.size());
  const std::size_t bytes =
      client.request_bytes() + client.replies.bytes() + client.requests() * client.pace.reply_size();
  return client.requests() == 0 ||
         (in_flight < options_.requests_per_client && bytes < kMaxBytesInFlight && has_memory_to_spare());
}

// The reply that all others wait behind needs only a client that reads.
bool Clients::has_room_for(const Client& client, Ticket ticket, std::size_t reply_bytes) const {
  if (client.socket == nullptr || is_slow_reader(client)) return false;
  return client.replies.is_next(ticket) ||
         (client.memory() + reply_bytes < kMaxBytesInFlight && has_memory_to_spare());
}

bool Clients::is_slow_reader(const Client& client) { return client.socket->unsent_bytes() > kMaxUnsent; }

bool Clients::is_stranger(const Client& client) const {
  return !client.login && anonymous_->reason == resp::Reason::kNoAuth;
}

bool Clients::must_wait(Client& client) const {
  if (is_slow_reader(client)) {
    client.wait = Wait::kReader;
    client.socket->turn_when_written();
  } else if (client.leaving && !client.is_amid_commands()) {
    client.wait = Wait::kLeaving;
  } else if (!has_room(client)) {
    client.wait = Wait::kRoom;
  }
  return client.wait != Wait::kNone;
}

bool Clients::wait_is_over(Client& client) {
  switch (client.wait) {
    case Wait::kRoom:
      return has_room(client);
    case Wait::kTurn:
      return false;
    case Wait::kQuiet:
      return client.quiet();
    case Wait::kReader:
      return !is_slow_reader(client);
    case Wait::kRecords:
      return has_room_for_records();
    case Wait::kMap:
      return parts_.map.version() != client.map_seen || parts_.dialler.host.now() >= client.map_awaited_until;
    case Wait::kPause:
      return parts_.dialler.host.now() >= client.paused_until;
    case Wait::kVerdict:
      return parts_.logins.judge(client.candidate, client.candidate_since);
    case Wait::kBroadcast:
      return client.awaited_broadcast->is_settled();
    case Wait::kLeaving:
      return !client.leaving || client.is_amid_commands();
    case Wait::kNone:
      break;
  }
  return true;
}

void Clients::look_again(Client& client) {
  if (std::exchange(client.listed, true)) return;
  listed_.push_back(&client);
  more_to_do_ = true;
}

Instant Clients::turn(Instant now) {
  if (memory_ > options_.memory) shed_largest();
  if (room_.is_overdrawn(memory_)) shed_for_budget();
  if (now >= next_stranger_check_) close_strangers(now);
  const Instant due = std::min({next_stranger_check_, end_long_trials(now), listening_.turn(now)});
  more_to_do_ = false;
  looking_.swap(listed_);
  for (Client* const client : looking_) {
    client->listed = false;
    look_at(*client);
  }
  looking_.clear();
  const Instant turn_due = turns_.turn(now);
  return more_to_do_ ? now : std::min(due, turn_due);
}

void Clients::go_on(Client& client) {
  client.wait = Wait::kNone;
  if (std::exchange(client.blocking, false)) caches_.wait_ended(client);
  client.read_on_from = kNever;
  client.socket->pause_input(draining_);
  client.socket->offer_input();
  more_to_do_ |= client.wait == Wait::kVerdict;  // Its check has yet to start.
  if (client.input_ended) look_again(client);
}

void Clients::look_at(Client& client) {
  if (client.doomed) close(client);
  if (client.socket != nullptr && client.wait != Wait::kNone && wait_is_over(client)) go_on(client);
  if (client.input_ended && client.wait == Wait::kNone) client.closing = true;
  if (client.socket != nullptr && client.closing && client.replies.size() == 0) {
    std::exchange(client.socket, nullptr)->finish();
    close(client);
  }
  const bool far_ahead =
      client.socket != nullptr && client.read_on_from != kNever && client.socket->backlog_bytes() > 0;
  const bool reads_on = far_ahead && parts_.dialler.host.now() >= client.read_on_from;
  if (reads_on || (client.socket != nullptr && is_slow_reader(client))) client.socket->pause_input(draining_);
  // Nothing reports the end of these waits, so they are looked at in every turn.
  const bool polled =
      client.socket != nullptr &&
      (client.wait == Wait::kReader || client.wait == Wait::kRecords || client.wait == Wait::kVerdict ||
       client.wait == Wait::kMap || client.wait == Wait::kPause || client.wait == Wait::kBroadcast);
  if ((polled || (far_ahead && !reads_on)) && !std::exchange(client.listed, true)) listed_.push_back(&client);
  count(client);
  if (client.socket != nullptr || client.requests() > 0 || client.listed) return;
  parts_.forwarder.assign(client, nullptr, client.protocol);
  memory_ -= client.counted_bytes;
  clients_.erase(client.id);
}

void Clients::close(Client& client) {
  if (std::exchange(client.closed, true)) return;
  if (client.socket != nullptr) std::exchange(client.socket, nullptr)->drop();
  uncount(client);
  Turns::leave(client);
  client.replies.detach();
  client.transaction.reset();
  client.subscribing.reset();
  client.subscriber.reset();
  caches_.stop(client);
  parts_.forwarder.abandon(client);
  look_again(client);
}

void Clients::count(Client& client, std::size_t extra, std::size_t unfinished) {
  const std::size_t bytes = client.memory() + extra;
  memory_ += bytes - std::exchange(client.counted_bytes, bytes);
  // A turn can bring many large replies, so this one must not wait for its end to be dropped.
  if (client.closed) return;
  if (client.counted_bytes > options_.memory ||
      client.counted_bytes + copies_to_come(client, unfinished) > room_.allowance())
    shed(client);
}

void Clients::shed(Client& client) {
  if (std::exchange(client.doomed, true)) return;
  ++parts_.dialler.stats.clients_closed_for_memory;
  parts_.dialler.warn_seldom(
      fmt::format("Closed the client at {}, which held {} bytes", client.endpoints.peer, client.memory()));
  if (client.socket != nullptr) room_.abandon(client.socket->descriptor());
  client.replies.detach();
  look_again(client);
}

// It goes a tenth below the limit, so that the next pass over all clients is some way off.
void Clients::shed_largest() {
  std::vector<Client*> largest_first;
  memory_ = 0;
  std::size_t staying = 0;
  for (const auto& [id, client] : clients_) {
    memory_ += client->counted_bytes = client->memory();
    if (client->closed || client->doomed) continue;
    staying += client->counted_bytes;
    largest_first.push_back(client.get());
  }
  std::ranges::stable_sort(largest_first, std::greater(), &Client::counted_bytes);
  for (Client* const client : largest_first) {
    if (staying <= options_.memory / 10 * 9) break;
    staying -= client->counted_bytes;
    shed(*client);
  }
}

void Clients::shed_for_budget() {
  std::vector<memory::ClientRoom::Holder> holders;
  for (const auto& [id, client] : clients_) {
    count(*client);
    if (client->socket != nullptr && !client->doomed)
      holders.push_back({id, client->socket->descriptor(), client->counted_bytes, is_stranger(*client)});
  }
  for (const std::uint64_t id : room_.choose(std::move(holders))) shed(*clients_.at(id));
}

// The count of a client whose output has gone is brought up to date here too.
void Clients::close_strangers(Instant now) {
  next_stranger_check_ = now + 1s;
  if (!anonymous_->accepted() && anonymous_->reason != resp::Reason::kNoAuth)
    parts_.logins.judge(anonymous_, now);
  for (const auto& [id, client] : clients_) {
    if (client->counted_bytes > 0) count(*client);
    if (now > client->active_at + 1s) client->order.trim();
    if (client->login) client->trusted_at = now;
    if (is_stranger(*client) && now > client->trusted_at + kTimeToLogIn) close(*client);
    // One that does not read its replies must not keep the gateway from stopping.
    if (draining_ && client->socket != nullptr && is_slow_reader(*client) &&
        now > client->active_at + options_.hold_time)
      close(*client);
  }
}

}  // namespace quorate::gateway
