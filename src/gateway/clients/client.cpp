#include "gateway/clients/client.h"

#include <fmt/core.h>

#include "gateway/clients/clients.h"

namespace quorate::gateway {

std::string Client::sender() const {
  return fmt::format(" addr={} name={:.128} user={:.128}", endpoints.peer, name, login ? login->name() : "");
}

std::size_t Client::memory() const {
  return request_bytes() + replies.bytes() + gathered_bytes + (fan_out ? fan_out->bytes : 0) +
         keys_to_track.size() + (watches ? watches->versions.size() : 0) +
         (transaction ? transaction->commands.size() : 0) + (subscriber ? subscriber->bytes() : 0) +
         (socket != nullptr ? socket->unsent_bytes() + socket->backlog_bytes() + socket->hidden_bytes() : 0);
}

std::size_t Client::on_input(std::string_view bytes) { return clients.read(*this, bytes); }

// A client that still reads, or that closes right behind a batch, wants its requests run whatever befalls the
// shards. One that leaves after a wait has given up and may try again elsewhere.
void Client::on_hidden_input() { clients.count(*this); }

void Client::on_end_of_input() {
  constexpr Duration kRightBehind = 100ms;
  const Instant now = clients.parts().dialler.host.now();
  input_ended = true;
  hung_up =
      (requests() > 0 || socket->backlog_bytes() > 0) && socket->peer_end() >= os::PeerEnd::kPerhapsGone;
  if (hung_up) {
    clients.keep_after_hang_up(*this);
    if (now > active_at + kRightBehind) clients.parts().forwarder.hurry(*this);
    clients.turns().note_hang_up(*this, socket->backlog_bytes(), now);
  }
  clients.look_again(*this);
  // Its wait must end at once, or the node would hand the next element to a client that has gone.
  clients.parts().forwarder.unblock(*this);
}

// A proxy passes its client's close on as a half-close and goes on reading, so a half-close counts as a
// close.
bool Client::awaits_element() const { return socket != nullptr && socket->peer_end() == os::PeerEnd::kOpen; }

// The first reply to a client that has closed brings a reset, while the rest of its batch may still wait.
bool Client::on_reset() {
  clients.parts().forwarder.unblock(*this);
  clients.look_again(*this);
  return true;
}

void Client::on_broken(std::string_view /*why*/) {
  socket = nullptr;
  clients.close(*this);
}

void Client::on_answer(Ticket ticket, std::uint32_t part, std::string_view reply) {
  part == 0 ? replies.fill(ticket, reply) : gather(ticket, part, reply);
  extend_unawareness();
  // Its library then connects again, with the password that it has by now.
  closing |= denied;
  closing |= ending.is_cut();
  clients.count(*this);
  if (needs_looks() || socket == nullptr) clients.look_again(*this);
}

bool Client::has_room_for(Ticket ticket, std::size_t reply_bytes) const {
  return clients.has_room_for(*this, ticket, reply_bytes);
}

bool Client::consents_to_shedding(ShardIndex shard, std::size_t requests, Instant now) {
  return clients.turns().consents_to_shedding(*this, shard, requests, now);
}

// One message is copied for all of its subscribers within a turn, so the next turn would be too late to shed.
bool Client::has_room_for_message(std::size_t bytes) {
  clients.count(*this);
  const std::size_t limit = std::min(clients.parts().dialler.options.memory, clients.room().allowance()) / 2;
  return clients.memory() + bytes <= limit ||
         counted_bytes + bytes <= limit / std::max<std::size_t>(clients.open(), 1);
}

void Client::on_message(std::int64_t count, std::string_view elements) {
  if (socket == nullptr || closing || doomed) return;
  if ((subscriber || broadcast) &&
      socket->unsent_bytes() + replies.bytes() > clients.parts().dialler.options.subscriber_backlog)
    return clients.shed(*this);
  if (subscriber && !has_room_for_message(elements.size())) return clients.shed(*this);
  std::string header;
  resp::append_header(header, protocol == resp::Protocol::kResp3 ? '>' : '*', count);
  // A push need not wait for the end of a blocking command.
  for (const std::string_view part : {std::string_view(header), elements})
    blocking ? replies.append_before_last(part) : replies.append(part);
  clients.count(*this);
}

void Client::on_invalidation(std::string_view push) {
  const std::size_t overtaken = blocking ? 1 : 0;
  if (replies.size() > overtaken) clients.caches().note_held(*this, replies.next_ticket() - 1 - overtaken);
  on_message(2, push.substr(push.find('$')));
}

void Client::drop_cache() {
  static const std::string push = commands::encode_invalidation(resp::Protocol::kResp3, {});
  if (tracking) on_invalidation(push);
}

// For the reason that Tracker::refusing gives.
void Client::on_tracked_read_failed(const Command& read) {
  const Reach reach = reach_of(clients.parts().table, read);
  const std::vector<std::string> keys(reach.keys.begin(), reach.keys.end());
  if (tracking && !keys.empty()) replies.overtake(commands::encode_invalidation(protocol, keys));
}

// It would otherwise listen in vain.
void Client::on_subscription_broken() {
  doomed = true;
  clients.look_again(*this);
}

void Client::on_subscribed(std::string_view error) {
  clients.look_again(*this);
  if (!subscribing) return;
  const std::unique_ptr<Subscribing> done = std::move(subscribing);
  if (error.empty()) return replies.fill(done->ticket, done->confirmations);
  resp::Buffer reply;
  resp::Writer(reply).error(error);
  for (const std::string& channel : done->added) subscriber->remove({done->kind, channel});
  replies.fill(done->ticket, reply.view());
}

}  // namespace quorate::gateway
