#include "commands/tracker.h"

#include <algorithm>
#include <utility>

namespace quorate::commands {
namespace {

constexpr Duration kDropBroadcastCachesEvery = 50ms;

// The patterns of SORT stand for keys that no argument names.
bool reads_unnamed_keys(const Call& call) {
  return call.command.has(kReadsOtherKeys) && std::ranges::any_of(call.args, [](std::string_view word) {
           return word.find('*') != std::string_view::npos;
         });
}

Invalidation::Writer named_writer(const Session* session) {
  if (session == nullptr || !session->expectation || !session->expectation->in_force) return {};
  return {session->expectation->writer, session->user.get()};
}

std::uint64_t number_for(const Session& reader, const Invalidation::Writer& writer) {
  return reader.gateway && reader.user.get() == writer.user ? writer.number : 0;
}

}  // namespace

void Tracker::start(Session& session, Tracking tracking) {
  stop(session);
  sessions_[session.id] = &session;
  session.tracking = std::make_unique<Tracking>(std::move(tracking));
  for (const std::string& prefix : session.tracking->prefixes) {
    prefixes_[prefix].insert(session.id);
    ++prefix_sizes_[prefix.size()];
  }
}

void Tracker::stop(Session& session) {
  if (!session.tracking) return;
  for (const std::string& prefix : session.tracking->prefixes) {
    const auto found = prefixes_.find(prefix);
    found->second.erase(session.id);
    if (found->second.empty()) prefixes_.erase(found);
    if (--prefix_sizes_[prefix.size()] == 0) prefix_sizes_.erase(prefix.size());
  }
  sessions_.erase(session.id);
  session.tracking.reset();
}

bool Tracker::has_lost_its_right(const Session& session) const {
  return session.tracking && !may_track(*session.user) &&
         (!session.gateway || session.tracking->mode == Tracking::Mode::kBroadcast);
}

void Tracker::command_ended(const Call& call) {
  const Session& session = call.session;
  if ((call.command.flags & (kRead | kRunsOthers | kChannels)) != kRead) return;
  if (!session.tracking->covers_reads() && !session.tracks_for_gateway()) return;
  const bool may_stay = may_track(*session.user) && !reads_unnamed_keys(call);
  commands_.for_each_key(call.command, call.args, [&](std::string_view key) {
    if (!may_stay) return invalidate(key, {session.id});
    // Only tick() makes up for a limit that has fallen.
    const std::size_t before = table_.bytes();
    remember(key, session.id);
    while (is_too_large() && table_.bytes() > before) evict_some();
  });
}

void Tracker::remember(std::string_view key, std::uint64_t reader) {
  table_.add(key, reader, [this](std::uint64_t id) { return !sessions_.contains(id); });
}

// Counts an invalidation. If it returns false, a null stands for that one too.
bool Tracker::admit(std::string_view key, std::size_t readers) {
  pending_bytes_ += sizeof(Invalidation) + sizeof(std::string) + key.size() + readers * sizeof(std::uint64_t);
  everything_changed_ |= pending_bytes_ > kMostPendingBytes;
  return !everything_changed_;
}

void Tracker::invalidate(std::string_view key, const ReaderTable::Readers& readers,
                         Invalidation::Writer writer) {
  if (!readers.empty() && active() && admit(key, readers.size()))
    pending_.push_back({{std::string(key)}, {readers.begin(), readers.end()}, writer});
}

void Tracker::evict_some() {
  table_.evict_some([this](const auto& key, const auto& readers) { invalidate(key, readers); });
}

void Tracker::key_changed(std::string_view key, const Session* writer) {
  const std::uint64_t direct =
      writer != nullptr && writer->tracking && writer->tracking->no_loop ? writer->id : 0;
  const Invalidation::Writer named = named_writer(writer);
  ReaderTable::Readers told;
  for (const std::uint64_t id : table_.take(key)) {
    const auto found = sessions_.find(id);
    if (found == sessions_.end() || found->second->tracking->mode == Tracking::Mode::kBroadcast) continue;
    // A writer that is not told may keep the key, so it or its gateway must hear of the next change.
    if (id == direct || number_for(*found->second, named) != 0) remember(key, id);
    if (id != direct) told.push_back(id);
  }
  invalidate(key, told, named);

  const bool no_loop = direct != 0 || named.number != 0;
  if (no_loop) direct_writer_ = direct, gateways_writer_ = named;
  for (const auto& [size, uses] : prefix_sizes_) {
    if (size > key.size()) break;
    if (prefixes_.contains(key.substr(0, size)) && admit(key, 0))
      changed_by_prefix_[{std::string(key.substr(0, size)), no_loop}].emplace(key);
  }
}

void Tracker::collect(std::vector<Message>& messages) {
  if (std::exchange(pending_bytes_, 0) == 0 && !everything_changed_) return;
  for (const auto& [audience, keys] : std::exchange(changed_by_prefix_, {})) {
    const auto& [prefix, no_loop] = audience;
    const auto found = prefixes_.find(prefix);
    if (found == prefixes_.end()) continue;
    pending_.push_back({{keys.begin(), keys.end()}, {found->second.begin(), found->second.end()}});
    if (!no_loop) continue;
    std::erase(pending_.back().readers, direct_writer_);
    pending_.back().writer = gateways_writer_;
  }
  if (std::exchange(everything_changed_, false)) {
    pending_ = std::vector<Invalidation>(1);
    for (const auto& [id, session] : sessions_) pending_.back().readers.push_back(id);
  }
  if (pending_.empty()) return;
  messages.push_back({Message::Reach::kCaches});
  messages.back().invalidations = std::exchange(pending_, {});
}

void Tracker::send(const Invalidation& invalidation) {
  for (const std::uint64_t id : invalidation.readers) {
    const auto found = sessions_.find(id);
    if (found == sessions_.end()) continue;
    Session& session = *found->second;
    const std::uint64_t writer = number_for(session, invalidation.writer);
    if (invalidation.keys.empty() || session.user->unrestricted ||
        session.tracking->mode != Tracking::Mode::kBroadcast) {
      tell(session, invalidation.keys, writer);
      continue;
    }
    std::vector<std::string> visible = invalidation.keys;
    std::erase_if(visible, [&](const std::string& key) { return !users_.may_read(*session.user, key); });
    // A null covers a key that the client may no longer hear of by name.
    if (visible.size() < invalidation.keys.size() &&
        std::exchange(session.tracking->may_hold_hidden_keys, false)) {
      drop_cache(session);
    } else if (!visible.empty()) {
      tell(session, visible, writer);
    }
  }
}

// The table keeps its keys, since freeing a million would lengthen a failover.
void Tracker::drop_all_caches() {
  for (const auto& [id, session] : sessions_) drop_cache(*session);
}

void Tracker::refusing(Session& session, const Command& command, Args args) {
  if (!session.tracking->covers_reads() || !command.has(kRead) || command.has(kChannels)) return;
  std::vector<std::string> keys;
  commands_.for_each_key(command, args, [&](std::string_view key) { keys.emplace_back(key); });
  if (!keys.empty()) tell(session, keys);
}

Instant Tracker::tick(Instant now) {
  const bool shrinks = is_too_large() || (!active() && table_.keys() != 0);
  if (shrinks) evict_some();
  std::vector<Message> messages;
  collect(messages);
  for (const Message& message : messages) {
    for (const Invalidation& invalidation : message.invalidations) send(invalidation);
  }
  if (shrinks) return now;
  if (!owes_broadcast_drop_) return kNever;
  if (now < next_broadcast_drop_) return next_broadcast_drop_;
  owes_broadcast_drop_ = false;
  next_broadcast_drop_ = now + kDropBroadcastCachesEvery;
  for (const auto& [id, session] : sessions_) {
    if (session->tracking->mode == Tracking::Mode::kBroadcast) drop_cache(*session);
  }
  return kNever;
}

void Tracker::tell(Session& session, std::span<const std::string> keys, std::uint64_t writer) {
  Session* const recipient = recipient_for(session);
  // A RESP2 client that has no subscription would take the message for a reply.
  if (recipient == nullptr || (recipient->protocol == resp::Protocol::kResp2 && !recipient->subscriptions))
    return;
  host_.push(*recipient, encode_invalidation(recipient->protocol, keys, writer));
}

Session* Tracker::recipient_for(Session& session) {
  Tracking& tracking = *session.tracking;
  if (tracking.redirect == 0) return &session;
  Session* const recipient = find_recipient(session, tracking.redirect);
  tracking.redirect_broken = recipient == nullptr;
  if (tracking.redirect_broken && session.protocol == resp::Protocol::kResp3) {
    resp::Buffer out;
    resp::Writer writer(out, session.protocol);
    writer.push(2);
    writer.bulk("tracking-redir-broken");
    writer.integer(static_cast<std::int64_t>(tracking.redirect));
    host_.push(session, out.view());
  } else if (tracking.redirect_broken && host_.find_session(tracking.redirect) != nullptr) {
    // One of the two has become another user. Both are open, so nothing else would show the loss.
    host_.disconnect(session);
  }
  return recipient;
}

Session* Tracker::find_recipient(const Session& session, std::uint64_t id) const {
  Session* const found = host_.find_session(id);
  return found != nullptr && found->authenticated && found->user == session.user && !found->gateway ? found
                                                                                                    : nullptr;
}

}  // namespace quorate::commands
