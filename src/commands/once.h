// What other parts need to know of ONCE's tokens.
#pragma once

#include "commands/executor.h"
#include "keyspace/item.h"

namespace quorate::commands {

bool is_once_token(const keyspace::Item& item);
bool is_once(const Command& command);
// The token that an earlier ONCE has left under this key, unless it is known to have expired.
const keyspace::Item* used_token(const Executor::Parts& parts, Slot slot, std::string_view key);
// Whether any ONCE that is queued in the transaction has one.
bool has_used_token(Executor::Parts& parts, const Transaction& transaction);
// The flags that stand for what this ONCE would do now: only read, for a repeat.
Flags flags_of_once(Executor& executor, Slot slot, Args args);
// A restore replaces the slot's keys that match the pattern, and may thus undo a command whose token stays.
// Appends entries that note the pattern in each such token.
void describe_doubted_tokens(const keyspace::Keyspace& db, Slot slot, std::string_view pattern,
                             std::string& entries);

// On a full shard, a command that may free memory must not be kept from it by its token. This bounds what
// such tokens take, until they have expired or the shard has room again.
class TokenReserve {
 public:
  bool has_room(keyspace::UnixMillis now) const { return now > until_ || taken_ < kBytes; }
  void take(std::size_t bytes, keyspace::UnixMillis now, keyspace::UnixMillis deadline) {
    taken_ = (now > until_ ? 0 : taken_) + bytes;
    until_ = std::max(until_, deadline);
  }

 private:
  static constexpr std::size_t kBytes = 16 << 20;

  std::size_t taken_ = 0;
  keyspace::UnixMillis until_ = 0;
};

}  // namespace quorate::commands
