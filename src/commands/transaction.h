// What clients have queued with MULTI and watch with WATCH.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>
#include <vector>

#include "commands/call.h"
#include "commands/executor.h"
#include "commands/string_map.h"
#include "commands/watch_versions.h"
#include "keyspace/keyspace.h"

namespace quorate::commands {

struct Transaction {
  struct Queued {
    const Command* command;
    std::uint32_t argument_count;
  };
  struct Watch {
    Slot slot;
    std::string key;
  };

  // Of each ONCE that was sent in the transaction, whether it was queued or refused.
  struct Tokens {
    struct Token {
      Slot slot;
      std::string key;
    };

    bool empty() const { return keys.empty() && hidden == 0; }
    void add(Slot slot, std::string_view key, bool may_look);
    void take_back_last();

    std::vector<Token> keys;
    std::size_t bytes = 0;
    std::size_t hidden = 0;  // Those that the client may not look for, and those past the limit of bytes.
    bool last_is_hidden = false;
  };

  void add(const Prepared& request);
  std::size_t bytes() const {
    return text.size() + sizes.size() * sizeof sizes[0] + watch_bytes + tokens.bytes;
  }

  std::vector<Queued> queued;
  std::vector<std::uint32_t> sizes;  // Of every queued argument,
  resp::Buffer text;                 // and their bytes.
  Flags flags = 0;                   // Of all the queued commands together, but for ONCE.
  std::optional<Slot> slot;
  bool cross_slot = false;
  bool rejected = false;  // A command could not be queued.
  bool has_once = false;  // What it needs depends on its token.
  Tokens tokens;
  // The first command that changes the server in a way that cannot be undone, and whether one on data
  // follows.
  const Command* lasting = nullptr;
  bool data_after_lasting = false;

  std::vector<Watch> watches;
  std::size_t watch_bytes = 0;
  bool watch_failed = false;
};

class Transactions {
 public:
  explicit Transactions(std::uint64_t run) : versions(run) {}

  Transaction& of(Session& session);  // Made on first use.
  // Ends MULTI and every watch.
  void end(Session& session);
  static void end_multi(Session& session);  // Its watches stay.

  // `was_due` says that the key has expired but is still stored, as at a standby. Its expiry is then no
  // change.
  void watch(Session& session, Slot slot, std::string_view key, bool was_due);
  void unwatch(Session& session);
  void key_changed(std::string_view key);
  void key_expired(std::string_view key);
  void keys_dropping(const keyspace::Keyspace& db);
  void fail_watches_in(SlotTest chosen);

  std::size_t watched_keys() const { return watched_.size(); }
  std::size_t watching_clients() const { return watching_clients_; }
  // Whether it must hear of changes.
  bool watches_any() const { return !watched_.empty() || versions.size() > 0; }

  WatchVersions versions;

 private:
  struct Watcher {
    Transaction* transaction;
    bool was_due;
  };
  struct Watchers {
    Slot slot = 0;
    absl::InlinedVector<Watcher, 1> transactions;

    void fail() const;
  };

  StringMap<Watchers> watched_;
  std::size_t watching_clients_ = 0;
  std::vector<std::unique_ptr<Transaction>> spare_;  // Reused, so that a small transaction allocates nothing.
};

}  // namespace quorate::commands
