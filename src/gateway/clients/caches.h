// A gateway's side of client-side caching. Nodes track keys for the gateway's links, and this knows which
// clients have read them. See docs/dev/design-tracking.md.
//
// A key is noted when its request has taken its place among the client's replies. So an invalidation that
// overtakes the reply on another link still reaches the client behind that reply.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "commands/reader_table.h"
#include "commands/tracking.h"
#include "gateway/clients/broadcast.h"
#include "gateway/clients/call.h"

namespace quorate::gateway {

class Caches {
 public:
  explicit Caches(Parts& parts);

  // Null if the login has too many others.
  std::shared_ptr<Broadcast> find_broadcast(const std::shared_ptr<Login>& login,
                                            std::vector<std::string> prefixes);
  void start(Client& client, commands::Tracking tracking, std::shared_ptr<Broadcast> broadcast = nullptr);
  void stop(Client& client);
  // For a client that comes from another gateway, which alone knew what it had read.
  void take_in(Client& client, const commands::Tracking& tracking);
  // Whether the client may cache the call's reply, so that its node must track it.
  static bool covers(const Call& call);
  // For each request of a client that tracks, unless it is put off. `call` is null if it had a fault.
  void request_ended(Client& client, const Call* call, bool refused = true);
  // Invalidations overtake a blocking read, so its reply must not stay in a cache.
  void wait_ended(Client& client);
  // That write may run after the client's next read, so NOLOOP must no longer hide it.
  void write_left_in_doubt(Client& client);
  // An invalidation waits behind this reply, which may hold the value that it is about.
  void note_held(const Client& client, Ticket behind) { held_[client.id] = behind; }
  // Call it last in a turn. Returns when it is next due.
  Instant turn(Instant now);

  std::size_t bytes() const { return table_.bytes(); }
  void limit_bytes(std::size_t bytes) { most_bytes_ = std::min(bytes, kMostBytes); }

 private:
  static constexpr std::size_t kMostBytes = 128 << 20;
  static constexpr std::ptrdiff_t kMostBroadcastsOfLogin = 8;

  void note_unseen_reads(const Call& call);
  void remember(std::string_view entry, const Client& client);
  std::string_view entry_for(const Login& login, std::string_view key);  // Until the next call.
  std::string_view entry_for(const Login& login, Slot slot);
  void take(const Login& login, std::string_view push);
  void tell(std::string_view key, const commands::ReaderTable::Readers& readers);
  void evict_some();
  bool follow_map();
  void overtake_slow_replies(Instant now);

  Parts& parts_;
  std::uint64_t last_writer_;                 // It starts at random, so that gateways differ.
  std::map<std::uint64_t, Client*> clients_;  // Those that track, by id.
  std::vector<std::shared_ptr<Broadcast>> broadcasts_;
  // By a user's name, a space and a key. So a client whose read was denied hears nothing of that key from
  // another user's link. A name, a tab and a slot stand for all keys of that slot, or with kNoSlot of any.
  // Such an entry stays when a key changes.
  commands::ReaderTable table_;
  // The clients whose open transactions have a tracked script, or a tracked read behind a write.
  std::set<std::uint64_t> mixed_transactions_;
  // What note_held() was told since the last look, and before it, by client.
  std::map<std::uint64_t, Ticket> held_, held_before_;
  Instant next_look_at_held_ = Instant::min();
  std::string entry_;
  std::size_t most_bytes_ = kMostBytes;
  std::uint64_t map_version_ = 0;
  // The shards' primaries, and a count of the moves and recoveries.
  std::pair<std::vector<Address>, std::uint64_t> owners_;
};

}  // namespace quorate::gateway
