#include "gateway/clients/handover.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/testing.h"

namespace quorate::gateway {
namespace {

constexpr Duration kSearchForLeaversEvery = 20ms;
constexpr std::size_t kLeaversPerSearch = 128;  // The channel holds that many.
constexpr Duration kVerdictHoldsFor = 2s;
// The old gateway goes on accepting clients until the new one serves.
constexpr std::uint64_t kIdsLeftToOldGateway = 1'000'000;

// Whether nothing of it would be lost once its requests have been answered.
bool is_unattached(const Client& client, Instant now) {
  const ClientOrder& order = client.order;
  const bool has_messages_under_way = std::ranges::any_of(
      order.published, [&](const auto& each) { return now <= each.second.at + kLongestDelivery; });
  const bool unaware_of_failure =
      client.untold_failure || client.is_being_shed() || client.is_behind_refusal();
  return order.formers.empty() && !has_messages_under_way && !unaware_of_failure && !client.subscribed();
}

}  // namespace

void Handover::send(const handover::Message& message, Socket* socket) {
  peer_.send(encoded(message), socket);
}

void Handover::brief() {
  share_scripts();
  // A successor with no login of its own could not otherwise tell whether its seeds lead to a cluster.
  if (parts_.directory.in_touch()) ask_about(*parts_.directory.login(), parts_.dialler.host.now());
  send(handover::Briefed{clients_.last_id() + kIdsLeftToOldGateway});
}

// An application's connections may be with both gateways at once.
void Handover::share_scripts() {
  parts_.scripts.visit_since(shared_edition_, [&](const Script& script) {
    send(handover::Script{script.user, script.body, *script.mark});
  });
}

void Handover::take(std::string_view message, SocketUser* client) {
  const auto known = decoded<handover::Message>(message);
  if (!known) return;
  const Instant now = parts_.dialler.host.now();
  const Overloaded act{
      [&](const handover::Script& script) {
        if (const std::shared_ptr<Script> kept = parts_.scripts.add(script.user, script.body))
          parts_.scripts.note_given(*kept, {script.mark});
      },
      [&](const handover::Briefed& briefed) {
        clients_.skip_ids_through(briefed.last_client_id);
        briefed_ = true;
      },
      [&](const handover::Ask& ask) {
        questions_.push_back({parts_.logins.find(ask.user, ask.password), now + 1us});
      },
      [&](const handover::Verdict& verdict) {
        standings_[{verdict.login.user, verdict.login.password}] = {
            .accepted = verdict.accepted && verdict.cluster == parts_.dialler.cluster.id,
            .good_until = verdict.accepted || verdict.may_change ? now + kVerdictHoldsFor : kNever};
      },
      [&](const handover::Traveller& traveller) {
        if (client != nullptr) take_in(static_cast<Client&>(*client), traveller);
      }};
  std::visit(act, *known);
}

void Handover::take_in(Client& client, const handover::Traveller& traveller) {
  clients_.take_in(client, traveller.id);
  if (traveller.login) client.login = parts_.logins.find(traveller.login->user, traveller.login->password);
  client.protocol = traveller.protocol;
  client.stale_reads = traveller.stale_reads;
  parts_.forwarder.assign(client, client.login, client.protocol);
  client.name = traveller.name;
  client.library_name = traveller.library_name;
  client.library_version = traveller.library_version;
  client.doubted = traveller.doubted;
  client.replies.start_at(traveller.next_ticket);
  const bool same_cluster = traveller.cluster == parts_.dialler.cluster.id;
  client.order.inherit(parts_.map, traveller.order, same_cluster);
  if (!QUORATE_BROKEN("handover_writes"))
    client.written_shards.inherit(parts_.map, traveller.written, same_cluster);
  if (traveller.tracking) clients_.caches().take_in(client, *traveller.tracking);
}

void Handover::answer_questions() {
  questions_.remove_if([&](const Question& question) {
    const Login& login = *question.login;
    if (!parts_.logins.judge(question.login, question.since) || (login.accepted() && !parts_.map.known()))
      return false;
    found_no_node_ = !login.accepted() && resp::worth_retrying(login.reason);
    if (login.accepted()) accepted_.insert(question.login);
    send(handover::Verdict{{login.user, login.password},
                           login.accepted(),
                           resp::worth_retrying(login.reason),
                           parts_.dialler.cluster.id});
    return true;
  });
}

// The user's other passwords go too, so that the new gateway also outlasts a rotation.
void Handover::ask_about(const Login& login, Instant now) {
  const auto ask = [&](const std::string& password) {
    Standing& standing = standings_[{login.user, password}];
    if (now >= standing.good_until && !std::exchange(standing.asking, true))
      send(handover::Ask{login.user, password});
  };
  ask(login.password);
  std::ranges::for_each(login.passwords, ask);
}

bool Handover::may_leave(const Client& client, Instant now) const {
  if (client.socket == nullptr || !client.socket->can_be_passed() || !client.admitted || client.closing ||
      client.doomed || client.input_ended || !is_unattached(client, now))
    return false;
  if (!client.login) return true;
  const auto standing = standings_.find({client.login->user, client.login->password});
  return standing != standings_.end() && standing->second.accepted && now < standing->second.good_until;
}

Duration Handover::turn() {
  const Instant now = parts_.dialler.host.now();
  share_scripts();
  answer_questions();
  if (passing_ && now >= next_search_ && peer_.has_room()) {
    next_search_ = now + kSearchForLeaversEvery;
    const std::size_t most = leaving_.size() + kLeaversPerSearch;
    for (const auto& [id, client] : clients_.all()) {
      if (leaving_.size() == most) break;
      if (client->socket == nullptr || !client->socket->can_be_passed() || !is_unattached(*client, now))
        continue;
      if (client->login) ask_about(*client->login, now);
      if (may_leave(*client, now) && !std::exchange(client->leaving, true)) leaving_.insert(id);
    }
  }
  std::erase_if(leaving_, [&](std::uint64_t id) {
    const auto client = clients_.all().find(id);
    return client == clients_.all().end() || try_to_pass(*client->second, now);
  });
  return questions_.empty() ? kSearchForLeaversEvery : 1ms;
}

bool Handover::try_to_pass(Client& client, Instant now) {
  if (client.is_amid_commands() || !client.quiet()) return false;
  if (!peer_.has_room() || !may_leave(client, now)) return clients_.stay(client), true;
  if (client.socket->unsent_bytes() > 0) return client.socket->turn_when_written(), false;
  client.wait = Client::Wait::kLeaving;
  client.socket->pause_input(true);
  if (!client.socket->is_still()) return false;

  QUORATE_PROBE("a gateway passes a client to its successor");
  handover::Traveller traveller{.id = client.id,
                                .protocol = client.protocol,
                                .name = client.name,
                                .library_name = client.library_name,
                                .library_version = client.library_version,
                                .cluster = parts_.dialler.cluster.id,
                                .written = client.written_shards.summary(parts_.map),
                                .doubted = client.doubted,
                                .order = client.order.summary(parts_.map),
                                .next_ticket = client.replies.next_ticket(),
                                .stale_reads = client.stale_reads};
  if (client.login) traveller.login = {client.login->user, client.login->password};
  if (client.tracking) traveller.tracking = *client.tracking;
  send(traveller, std::exchange(client.socket, nullptr));
  ++parts_.dialler.stats.clients_passed_on;
  clients_.close(client);
  return true;
}

void Handover::keep_clients() {
  passing_ = false;
  for (const std::uint64_t id : std::exchange(leaving_, {})) {
    if (const auto client = clients_.all().find(id); client != clients_.all().end())
      clients_.stay(*client->second);
  }
}

}  // namespace quorate::gateway
