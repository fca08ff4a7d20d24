#include "gateway/clients/caches.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/testing.h"
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

using commands::Tracking;

// Only a node knows the user's rights. The request leaves its link as any tracked read would.
void track_reads(Call& call, Tracking asked) {
  Command& request = call.request(std::array<std::string_view, 4>{"CLIENT", "TRACKING", "ON", "OPTIN"});
  request.tracked = true;
  call.send_all(std::array{&request}, [&client = call.client, asked = std::move(asked)](
                                          std::span<const std::string> parts, resp::Writer& reply) {
    if (parts.front().starts_with('+')) client.clients.caches().start(client, asked);
    reply.raw(parts.front());
  });
  call.run_alone();
}

void track_prefixes(Call& call, Tracking asked) {
  Client& client = call.client;
  Caches& caches = client.clients.caches();
  std::shared_ptr<Broadcast> broadcast = std::move(client.awaited_broadcast);
  if (!broadcast) broadcast = caches.find_broadcast(client.login, asked.prefixes);
  if (!broadcast)
    return call.fail("ERR This user tracks too many different sets of prefixes at this gateway");
  if (!broadcast->refusal().empty()) return call.fail(broadcast->refusal());
  if (broadcast->is_settled())
    return caches.start(client, std::move(asked), std::move(broadcast)), call.reply.ok();
  client.awaited_broadcast = std::move(broadcast);
  client.wait = Client::Wait::kBroadcast;
  call.put_off = true;
}

void client_tracking(Call& call) {
  Client& client = call.client;
  if (!call.await_map(call.parts.map.known())) return;
  std::optional<Tracking> asked = Tracking::read(client.tracking.get(), call.args, call.reply);
  if (!asked) return;
  if (asked->mode == Tracking::Mode::kOff) return client.clients.caches().stop(client), call.reply.ok();
  if (!call.reply.resp3() || asked->redirect != 0)
    return call.fail("ERR A gateway tracks keys only after HELLO 3, and with no REDIRECT");
  asked->mode == Tracking::Mode::kBroadcast ? track_prefixes(call, std::move(*asked))
                                            : track_reads(call, std::move(*asked));
}

void client_caching(Call& call) {
  Client& client = call.client;
  resp::Buffer answer;
  resp::Writer writer(answer);
  Tracking::answer_caching(client.tracking.get(), call[2], writer);
  const bool refused = answer.view().starts_with('-');
  if (!client.transaction) return call.reply.raw(answer.view());
  // The node only has to put an OK or an error among the replies, and a link always tracks with OPTIN.
  const std::string_view wrong_choice = call.is(2, "yes") ? "NO" : call[2];
  const std::array<std::string_view, 3> words{"CLIENT", "CACHING", refused ? wrong_choice : "YES"};
  Call queued = call;
  queued.args = words;
  enqueue(queued);
}

void client_getredir(Call& call) { Tracking::answer_getredir(call.client.tracking.get(), call.reply); }

void client_trackinginfo(Call& call) { Tracking::answer_info(call.client.tracking.get(), call.reply); }

constexpr Rule kTrackingRules[] = {
    {"client|tracking", client_tracking, Rule::kAfterOthers},
    {"client|caching", client_caching, Rule::kQueuesItself},
    {"client|getredir", client_getredir},
    {"client|trackinginfo", client_trackinginfo},
};

bool may_read_its_keys(const commands::Command& command) {
  return command.has(commands::kRead | commands::kRunsOthers) && !command.has(commands::kChannels) &&
         command.group != commands::Group::kTransactions;
}

bool runs_script(const commands::Command& command) {
  return command.has(commands::kRunsOthers) && !command.has(commands::kRunsTransaction);
}

void take_each_key(std::string& encoded, absl::FunctionRef<void(std::string_view)> take) {
  const std::string keys = std::exchange(encoded, {});
  resp::Token key;
  for (std::string_view rest = keys; resp::read_token(rest, key) == resp::ReadStatus::kComplete;)
    take(key.text);
}

}  // namespace

Rules tracking_rules() { return kTrackingRules; }

Caches::Caches(Parts& parts)
    : parts_(parts), last_writer_(std::hash<std::string>()(parts.dialler.gateway_id) / 4) {
  parts_.dialler.invalidate = std::bind_front(&Caches::take, this);
}

std::shared_ptr<Broadcast> Caches::find_broadcast(const std::shared_ptr<Login>& login,
                                                  std::vector<std::string> prefixes) {
  std::ranges::sort(prefixes);
  for (const std::shared_ptr<Broadcast>& each : broadcasts_) {
    if (each->login == login && each->prefixes == prefixes && each->refusal().empty()) return each;
  }
  const auto is_its_own = [&](const auto& each) { return each->login == login && each.use_count() > 1; };
  if (std::ranges::count_if(broadcasts_, is_its_own) >= kMostBroadcastsOfLogin) return nullptr;
  return broadcasts_.emplace_back(
      std::make_shared<Broadcast>(parts_.dialler, parts_.map, login, std::move(prefixes)));
}

void Caches::start(Client& client, Tracking tracking, std::shared_ptr<Broadcast> broadcast) {
  if (clients_.empty()) follow_map();
  // What is on its way to the old links is lost, and may already have passed the new ones.
  if (client.broadcast && client.broadcast != broadcast) client.drop_cache();
  stop(client);
  if (tracking.no_loop) client.writer = ++last_writer_;
  client.tracking = std::make_unique<Tracking>(std::move(tracking));
  clients_[client.id] = &client;
  if (broadcast) broadcast->members[client.id] = &client;
  client.broadcast = std::move(broadcast);
}

void Caches::stop(Client& client) {
  if (!std::exchange(client.tracking, nullptr)) return;
  clients_.erase(client.id);
  mixed_transactions_.erase(client.id);
  if (const auto broadcast = std::move(client.broadcast)) broadcast->members.erase(client.id);
  client.writer = 0;
  std::string().swap(client.keys_to_track);
}

void Caches::take_in(Client& client, const Tracking& tracking) {
  const bool broadcasts = tracking.mode == Tracking::Mode::kBroadcast;
  std::shared_ptr<Broadcast> broadcast =
      broadcasts ? find_broadcast(client.login, tracking.prefixes) : nullptr;
  if (broadcasts && !broadcast) return client.on_subscription_broken();
  start(client, tracking, std::move(broadcast));
  if (!QUORATE_BROKEN("tracking_take_over")) client.drop_cache();
}

void Caches::write_left_in_doubt(Client& client) {
  if (client.writer != 0 && !QUORATE_BROKEN("tracking_late_write")) client.writer = ++last_writer_;
}

bool Caches::covers(const Call& call) {
  if (call.command.has(commands::kRunsTransaction))
    return !call.client.keys_to_track.empty() || call.client.tracking->opted ||
           call.client.clients.caches().mixed_transactions_.contains(call.client.id);
  return call.client.tracking->covers_reads() && may_read_its_keys(call.command) &&
         (call.slot != kNoSlot || runs_script(call.command));
}

void Caches::request_ended(Client& client, const Call* call, bool refused) {
  const auto note = [&](std::string_view key) { remember(entry_for(*client.login, key), client); };
  if (call != nullptr &&
      (covers(*call) || (client.broadcast && client.blocking && may_read_its_keys(call->command)))) {
    parts_.table.for_each_key(call->command, call->args, [&](std::string_view key) {
      if (refused) return tell(key, {client.id});  // For the reason that Tracker::refusing gives.
      client.transaction || client.blocking ? append_bulks(client.keys_to_track, Args(&key, 1)) : note(key);
    });
  }
  if (call != nullptr && !refused && covers(*call)) note_unseen_reads(*call);
  if (!client.transaction && !client.blocking) take_each_key(client.keys_to_track, note);
  if (!client.transaction) mixed_transactions_.erase(client.id);
  client.tracking->request_ended(call != nullptr ? &call->command : nullptr, client.transaction != nullptr);
}

// A script may read keys that it has not declared. A script or a transaction may also read a key after it has
// written it, and that write's invalidation must not end the tracking. So the client hears of its whole slot.
void Caches::note_unseen_reads(const Call& call) {
  const Client& client = call.client;
  if (client.transaction) {
    if (runs_script(call.command) || client.transaction->writes) mixed_transactions_.insert(client.id);
  } else if (runs_script(call.command) || mixed_transactions_.contains(client.id)) {
    remember(entry_for(*client.login, call.slot), client);
  }
}

void Caches::wait_ended(Client& client) {
  take_each_key(client.keys_to_track, [&](std::string_view key) { tell(key, {client.id}); });
}

std::string_view Caches::entry_for(const Login& login, std::string_view key) {
  constexpr std::size_t kKeptCapacity = 64 << 10;
  if (entry_.capacity() > kKeptCapacity) std::string().swap(entry_);
  return entry_.assign(login.name()).append(1, ' ').append(key);
}

std::string_view Caches::entry_for(const Login& login, Slot slot) {
  return entry_.assign(login.name()).append(1, '\t').append(std::to_string(slot));
}

void Caches::remember(std::string_view entry, const Client& client) {
  const std::size_t limit = std::max(most_bytes_, table_.bytes());
  table_.add(entry, client.id, [this](std::uint64_t id) { return !clients_.contains(id); });
  while (table_.bytes() > limit) evict_some();
}

void Caches::evict_some() {
  table_.evict_some([this](std::string_view entry, const auto& readers) {
    if (QUORATE_BROKEN("tracking_eviction")) return;
    if (const std::size_t space = entry.find(' '); space != std::string_view::npos)
      return tell(entry.substr(space + 1), readers);
    for (const std::uint64_t id : readers) {
      if (clients_.contains(id)) clients_.at(id)->drop_cache();
    }
  });
}

void Caches::take(const Login& login, std::string_view push) {
  const commands::HeardInvalidation heard = commands::read_invalidation(push);
  parts_.dialler.missed_invalidations |= heard.keys.empty();
  const auto is_writer = [&](std::uint64_t id) {
    return heard.writer != 0 && clients_.contains(id) && clients_.at(id)->is_writer(heard.writer);
  };
  for (const std::string& key : heard.keys) {
    const std::string_view entry = entry_for(login, key);
    commands::ReaderTable::Readers readers = table_.take(entry);
    // It may keep the key, and the node goes on tracking that for this link.
    const auto writer = std::ranges::find_if(readers, is_writer);
    if (writer != readers.end() && !QUORATE_BROKEN("tracking_no_loop"))
      remember(entry, *clients_.at(*writer));
    for (const Slot slot : {key_slot(key), kNoSlot})
      std::ranges::copy(table_.find(entry_for(login, slot)), std::back_inserter(readers));
    std::ranges::sort(readers);
    readers.erase(std::remove_if(readers.begin(), std::unique(readers.begin(), readers.end()), is_writer),
                  readers.end());
    tell(key, readers);
  }
}

void Caches::tell(std::string_view key, const commands::ReaderTable::Readers& readers) {
  const std::string push =
      commands::encode_invalidation(resp::Protocol::kResp3, std::array{std::string(key)});
  for (const std::uint64_t id : readers) {
    if (const auto found = clients_.find(id); found != clients_.end()) found->second->on_invalidation(push);
  }
}

// Returns whether some slot may have a new primary. The old one may be frozen, and so unable to say that.
bool Caches::follow_map() {
  const ShardMap& map = parts_.map;
  if (std::exchange(map_version_, map.version()) == map.version()) return false;
  decltype(owners_) owners{{}, map.moves().size() + map.recoveries()};
  for (const ShardIndex shard : map.active()) owners.first.push_back(map[shard].primary);
  owners_.swap(owners);
  return owners != owners_ && !QUORATE_BROKEN("tracking_new_primary");
}

// A reply that waits for one shard must not leave old values of the others in a cache. The invalidations keep
// their places too, for the replies that are still to come.
void Caches::overtake_slow_replies(Instant now) {
  constexpr Duration kLookEvery = 250ms;
  if (now < next_look_at_held_) return;
  next_look_at_held_ = now + kLookEvery;
  for (const auto& [id, behind] : std::exchange(held_before_, std::exchange(held_, {}))) {
    const auto found = clients_.find(id);
    if (found != clients_.end() && !found->second->replies.has_left(behind))
      found->second->replies.overtake(commands::encode_invalidation(resp::Protocol::kResp3, {}));
  }
}

Instant Caches::turn(Instant now) {
  overtake_slow_replies(now);
  Instant due = kNever;
  std::erase_if(broadcasts_, [](const auto& each) { return each.use_count() == 1; });
  for (const std::shared_ptr<Broadcast>& broadcast : broadcasts_) {
    const bool was_settled = broadcast->is_settled();
    due = std::min(due, broadcast->turn(now));
    if (broadcast->is_settled() != was_settled) due = now;
  }
  const bool missed = std::exchange(parts_.dialler.missed_invalidations, false);
  if (!clients_.empty() && (follow_map() || missed)) {
    for (const auto& [id, client] : clients_) client->drop_cache();
  }
  if (table_.bytes() <= (clients_.empty() ? 0 : most_bytes_)) return due;
  evict_some();
  return now;
}

}  // namespace quorate::gateway
