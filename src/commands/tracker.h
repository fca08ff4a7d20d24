// A node's side of client-side caching: it tells clients when what they may have cached changes.
// See docs/dev/design-tracking.md.
//
// An invalidation that a change causes is a Message, which leaves once that change is safe. One that no
// change causes may leave at any time, since it costs the client only another read.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "commands/access/users.h"
#include "commands/call.h"
#include "commands/host.h"
#include "commands/reader_table.h"
#include "commands/session.h"
#include "commands/table.h"
#include "commands/tracking.h"

namespace quorate::commands {

class Tracker {
 public:
  Tracker(Host& host, const Table& commands, const Users& users)
      : host_(host),
        commands_(commands),
        users_(users),
        right_(*commands.find_full_name("client|tracking")) {}

  bool active() const { return !sessions_.empty(); }
  bool has_work() const { return active() || !pending_.empty(); }
  void start(Session& session, Tracking tracking);
  void stop(Session& session);
  // The client of that id, if the session may redirect its invalidations there.
  Session* find_recipient(const Session& session, std::uint64_t id) const;
  // Whether it must be closed. A gateway's shared link stays, and none of its reads is tracked any more.
  bool has_lost_its_right(const Session& session) const;
  // Call it whenever the session's user, or that user's rights, may have changed.
  static void rights_changed(Session& session) {
    if (session.tracking) session.tracking->may_hold_hidden_keys = true;
  }

  // While a request or background work runs.
  void command_ended(const Call& call);  // Of a session that tracks.
  // `writer` is null if the key has expired or been evicted.
  void key_changed(std::string_view key, const Session* writer);
  void everything_changed() { everything_changed_ = active(); }
  // Adds the invalidations that those calls have caused. They stand even if the request was rolled back.
  void collect(std::vector<Message>& messages);

  // Between requests.
  void send(const Invalidation& invalidation);
  void drop_cache(Session& session) { tell(session, {}); }
  void drop_all_caches();
  // Call it before a refusal is written. redis-py marks a key in its cache as it sends the read, and unless
  // an invalidation removes that mark, its retry waits for a reply without having asked.
  void refusing(Session& session, const Command& command, Args args);
  // A replica has passed on a read for a client that does not track. The application may listen on another
  // connection, with BCAST, and a replica reports no changes.
  void note_untracked_read() { owes_broadcast_drop_ = !prefixes_.empty(); }
  // Sends the invalidations that no request has collected, and returns when it is next due. Those are a
  // standby's, whose changes are already safe at its source.
  Instant tick(Instant now);

  void limit_keys(std::size_t keys) { most_keys_ = keys == 0 ? SIZE_MAX : keys; }
  void limit_bytes(std::size_t bytes) { most_bytes_ = std::min(bytes, kMostBytes); }
  const ReaderTable& table() const { return table_; }
  std::size_t clients() const { return sessions_.size(); }
  std::size_t prefixes() const { return prefixes_.size(); }

 private:
  static constexpr std::size_t kMostBytes = 256 << 20;
  // A request that causes more invalidations than this empties all caches instead.
  static constexpr std::size_t kMostPendingBytes = 16 << 20;

  bool may_track(const User& user) const { return user.unrestricted || user.commands[right_.id]; }
  void remember(std::string_view key, std::uint64_t reader);
  bool admit(std::string_view key, std::size_t readers);
  void invalidate(std::string_view key, const ReaderTable::Readers& readers,
                  Invalidation::Writer writer = {});
  bool is_too_large() const { return table_.keys() > most_keys_ || table_.bytes() > most_bytes_; }
  void evict_some();
  void tell(Session& session, std::span<const std::string> keys, std::uint64_t writer = 0);
  Session* recipient_for(Session& session);

  Host& host_;
  const Table& commands_;
  const Users& users_;
  const Command& right_;
  absl::flat_hash_map<std::uint64_t, Session*> sessions_;  // Those that track, by id.
  ReaderTable table_;
  std::size_t most_keys_ = SIZE_MAX;
  std::size_t most_bytes_ = kMostBytes;
  StringMap<absl::flat_hash_set<std::uint64_t>> prefixes_;  // Each with its clients.
  std::map<std::size_t, std::size_t> prefix_sizes_;         // How often clients use a prefix of each size.
  // Until collect().
  std::vector<Invalidation> pending_;
  std::size_t pending_bytes_ = 0;
  // By a prefix, and by whether a client with NOLOOP made the change. One request has one such client at
  // most.
  std::map<std::pair<std::string, bool>, std::set<std::string>> changed_by_prefix_;
  std::uint64_t direct_writer_ = 0;
  Invalidation::Writer gateways_writer_;
  bool everything_changed_ = false;

  bool owes_broadcast_drop_ = false;
  Instant next_broadcast_drop_{};
};

}  // namespace quorate::commands
