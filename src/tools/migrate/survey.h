// Looks at both sides before anything is copied, and again and again until the end.
#pragma once

#include "tools/migrate/functions.h"

namespace quorate::migrate {

// What a side's primaries hold, in all.
struct Survey {
  Survey(const Side& side, std::vector<Shard> shards, Duration timeout, bool wants_key = false);

  std::vector<Shard> shards;
  std::uint64_t keys = 0;
  std::string such_as;  // If it `wants_key`: words that go on from "keys", and name one.
  std::uint64_t used_memory = 0;
  std::optional<std::uint64_t> maxmemory = 0;  // Nothing if a shard has no limit.
  std::uint64_t scripts = 0;
  std::string other_database;   // One that holds keys, as "db3", and one of those keys.
  std::string eviction_policy;  // That of a shard which may evict keys, if any may.
  std::string notifications;    // The letters of notify-keyspace-events that any shard has.
  SlotSet evicting;
  SlotSet blocked;  // They refuse writes.
  SlotSet moving;   // By the word of their primaries.
  std::vector<Libraries> libraries_by_shard;
  Libraries libraries;
  std::string disputed_library;  // One of which two shards have different versions.
};

// How often each command that may write has run without an error. In a stream, a deletion looks like an
// expiry.
WriteCounts writes_run(client::Client& primary);
std::uint64_t total(const WriteCounts& writes);
std::vector<std::uint64_t> writes_run(const Side& side,
                                      const std::vector<Shard>& shards);  // The total of each.

// The slots in which `slots` differ from the shard that is most like them.
SlotSet slots_unlike(const SlotSet& slots, const std::vector<Shard>& shards);
std::string moves_of(const SlotSet& slots);  // The obstacle.

// Throws std::runtime_error for what would make the copy wrong, and returns warnings about the rest. If the
// copy `replaces` what the target holds, that may be anything.
std::vector<std::string> check_before_copy(const Survey& from, const Survey& to, bool replaces);
// The losses that no stream of changes shows.
Obstacles unseen_losses(const Survey& from, const Survey& to);
// What a comparison of database 0, and of the source's libraries, passes over.
Obstacles unseen_differences(const Survey& from, const Survey& to);
Obstacles differing_libraries(const Survey& from, const Survey& to);

}  // namespace quorate::migrate
