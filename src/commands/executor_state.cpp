// What the server tells the Executor and asks of it between requests: settings, sessions, time, messages and
// figures.
#include "commands/executor.h"
#include "commands/families.h"
#include "commands/lua/engine.h"
#include "commands/parts.h"
#include "commands/scripts/library_slot.h"
#include "commands/tagged.h"

namespace quorate::commands {
namespace {

std::vector<Family> with_builtins(std::vector<Family> families) {
  for (const Family family : builtin_families()) families.push_back(family);
  return families;
}

}  // namespace

Executor::Executor(keyspace::Keyspace& db, Host& host, Options options, std::vector<Family> server_families)
    : parts_(
          std::make_unique<Parts>(db, host, std::move(options), with_builtins(std::move(server_families)))),
      messages_(parts_->messages) {}

Executor::~Executor() = default;

void Executor::load_users(std::string_view default_password, std::string_view acl_file) {
  parts_->users.load(default_password, acl_file.empty() ? std::nullopt : std::optional(acl_file));
  parts_->close_revoked(parts_->current.session);
}

void Executor::set_event_classes(std::string_view letters) {
  parts_->notifier.set_classes(letters);
  if (!parts_->notifier.enabled()) return;
  parts_->listen();
  parts_->channels.note_events();
}

void Executor::set_evictable_keys(std::string_view patterns) { parts_->evictor.set_patterns(patterns); }

std::string_view Executor::make_room(const Prepared& request) {
  Parts& parts = *parts_;
  if (!parts.tenure || request.command == nullptr || !request.command->has(kWrite | kRunsOthers)) return {};
  parts.db.begin(0, parts.now_ms);
  parts.evictor.make_room(parts.now);
  return parts.db.end();
}

replication::Footprint Executor::written_keys() const { return parts_->db.written_keys(); }

bool Executor::can_make_room() const { return parts_->evictor.has_hope(); }

void Executor::adopt_users(const Users& users, std::optional<std::string_view> only, Session* asker) {
  if (asker == nullptr) asker = parts_->current.session;
  parts_->users.adopt(users, only);
  parts_->close_revoked(asker);
  for (Session* session : parts_->sessions) {
    const User& user = *session->user;
    if (!session->authenticated || user.enabled || only.value_or(user.name) != user.name) continue;
    if (session != asker) parts_->host.disconnect(*session);
  }
}

void Executor::log_out(std::string_view user) {
  for (Session* session : parts_->sessions) {
    if (session->authenticated && session->user->name == user) parts_->host.disconnect(*session);
  }
}

void Executor::log_out_lapsed(std::string_view user) {
  for (Session* session : parts_->sessions) {
    if (session->authenticated && session->user->name == user &&
        !session->user->accepts_tag(session->password))
      parts_->host.disconnect(*session);
  }
}

void Executor::open(Session& session) {
  parts_->sessions.insert(&session);
  session.name.clear();
  session.protocol = resp::Protocol::kResp2;
  session.readonly = false;
  session.stale_reads = false;
  session.user = parts_->users.find(kDefaultUser);
  session.password = 0;
  session.authenticated = session.user->enabled && session.user->any_password;
}

void Executor::close(Session& session) {
  parts_->monitors.forget(session);
  parts_->sessions.erase(&session);
  parts_->transactions.end(session);
  parts_->channels.forget(session);
  parts_->tracker.stop(session);
  if (session.blocked) parts_->waiters.remove(session);
  parts_->waiters.end_offer(session);
}

void Executor::set_time(Instant now, std::int64_t unix_micros, bool known) {
  Parts& parts = *parts_;
  parts.now = now;
  parts.knows_time = known;
  parts.now_us = unix_micros;
  parts.now_ms = unix_micros / 1000;
  parts.shard_backlog.trim(now);
  parts.transactions.versions.age(now);
  if (parts.lua && !parts.lua->reusable()) parts.lua.reset();
  parts.db.set_prompt_expiry(parts.notifier.reports_expiry() || parts.tracker.active());
  if (parts.listening && !parts.notifier.enabled() && !parts.transactions.watches_any() &&
      parts.waiters.size() == 0 && !parts.tracker.active()) {
    parts.listening = false;
    parts.db.set_listener(nullptr);
  }
}

void Executor::set_served(Tenure tenure, const SlotSet& slots) {
  Parts& parts = *parts_;
  const bool changed = parts.tenure != tenure || (tenure && parts.db.served() != slots);
  const SlotSet kept = std::exchange(parts.tenure, tenure) == tenure ? slots : SlotSet();
  parts.shard_backlog.begin(slots - (kept & parts.db.served()));
  parts.db.set_served(slots);
  keep_waiters_of(kept);
  if (changed) parts.tracker.drop_all_caches();
}

void Executor::keep_waiters_of(const SlotSet& slots) {
  parts_->end_watches_and_waits([&](Slot slot) { return !slots.contains(slot); });
  parts_->channels.end_shard_channels_outside(slots);
}

std::string_view Executor::route_messages(std::string_view entries, std::size_t reply_start,
                                          resp::Buffer& out) {
  entries = parts_->host.route(messages_, entries);
  messaging::Trail trail;
  for (const Message& message : messages_) {
    if (message.after) parts_->db.store().ledger().name_in(trail, message.kept);
  }
  if (!trail.marks.empty()) add_trail(trail, reply_start, out);
  return entries;
}

std::vector<Message> Executor::take_messages() {
  if (parts_->tracker.has_work()) parts_->tracker.collect(messages_);
  return std::exchange(messages_, {});
}

void Executor::send(const Message& message) {
  if (message.reach == Message::Reach::kCaches) {
    for (const Invalidation& invalidation : message.invalidations) parts_->tracker.send(invalidation);
    return;
  }
  if (message.reach == Message::Reach::kShard) {
    parts_->shard_backlog.keep(message.channel, message.text, parts_->now);
    return parts_->channels.publish_to_shard(message.channel, message.text);
  }
  if (message.reach == Message::Reach::kNode) return deliver(message.channel, message.text);
  if (!parts_->host.pass_to_hub(message, true)) deliver(message.channel, message.text, {.origin = 1});
}

void Executor::drop(const Message& message) {
  using enum Message::Reach;
  if (message.reach == kCaches) {
    std::set<std::uint64_t> readers;
    for (const Invalidation& each : message.invalidations)
      readers.insert(each.readers.begin(), each.readers.end());
    return parts_->tracker.send({{}, {readers.begin(), readers.end()}});
  }
  if (message.reach == kCluster && parts_->host.pass_to_hub(message, false)) return;
  parts_->channels.disconnect_audience(message.reach == kShard ? kShardChannel : kPlainChannel,
                                       message.channel, message.reach != kCluster);
}

void Executor::deliver(std::string_view channel, std::string_view message, MessageId id,
                       Instant published_at) {
  if (!parts_->publisher_order.admit(std::hash<std::string_view>()(channel), id.turn))
    return miss(channel, false);
  parts_->channels.publish(channel, message, id, published_at);
}

void Executor::miss(std::string_view name, bool pattern) {
  parts_->channels.disconnect_audience(pattern ? kChannelPattern : kPlainChannel, name, false);
}

void Executor::miss_all(messaging::Spread spread, Lanes lanes) {
  for (const ChannelKind kind : {kPlainChannel, kChannelPattern}) {
    for (const auto& [name, subscribers] : parts_->channels.all(kind)) {
      if ((messaging::lanes_of(spread, name, kind == kChannelPattern) & lanes) != 0)
        parts_->channels.disconnect(subscribers, true);
    }
  }
}

Executor::Counts Executor::counts() const {
  const Parts& parts = *parts_;
  return {parts.waiters.size(),
          parts.waiters.key_count(false),
          parts.waiters.key_count(true),
          parts.transactions.watching_clients(),
          parts.transactions.watched_keys(),
          parts.channels.all(kPlainChannel).size(),
          parts.channels.all(kChannelPattern).size(),
          parts.channels.all(kShardChannel).size(),
          script_bytes(),
          LibrarySlot(parts.db).names(LibrarySlot::Kind::kScript).size()};
}

std::size_t Executor::script_bytes() const { return parts_->lua ? parts_->lua->used_bytes() : 0; }
std::span<const Command> Executor::commands() const { return parts_->table.all(); }
std::span<CommandStats> Executor::stats() { return parts_->stats; }
std::map<std::string, std::uint64_t>& Executor::errors() { return parts_->errors; }
Host& Executor::host() { return parts_->host; }
Tracker& Executor::tracker() const { return parts_->tracker; }
Options& Executor::options() { return parts_->options; }
Instant Executor::questioned_at() const { return parts_->questioned_at; }
Instant Executor::now() const { return parts_->now; }
const HotKeys& Executor::hot_keys() const { return parts_->hot_keys; }
const Users& Executor::users() const { return parts_->users; }

}  // namespace quorate::commands
