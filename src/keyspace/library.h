// The layout of the library slot, whose keys and string values are a file format, and how a move merges two.
#pragma once

#include "base/slot_table.h"
#include "keyspace/flush_mark.h"
#include "keyspace/store.h"
#include "replication/dataset.h"

namespace quorate::keyspace {

// The first letter of a key says what it is.
enum class LibraryKey : char {
  kScript = 's',    // By SHA-1: a letter for how it arrived, then its body.
  kLibrary = 'l',   // By name: the SHA-1 of its code, then its encoded description.
  kFunction = 'f',  // By lower-case name: the name of its library.
  kDeleted =
      'd',       // By name, and empty: a library that was deleted here, which no standby's move brings back.
  kUsers = 'o',  // By one of the last three keys: a standby's slots whose shards at the source have that key.
  kVariants = 'v',  // By the key of a library or a function: its Variants.
  kFlushes = 'g',   // Alone: the shard's FlushMark.
  // 'r' alone is the list of holds.h, and 'p' and 'q' are the tables of pairing.h.
};

inline constexpr std::size_t kSha1Digits = 40;

// The list of node/claims.h.
inline constexpr std::string_view kClaimsKey = "c";
// The slots that have moved here since the last restore began, and that a run may have claimed elsewhere.
inline constexpr std::string_view kArrivalsKey = "a";
SlotSet arrivals_in(const Store& store);

inline constexpr std::string_view kFlushesKey = "g";
FlushMark flushes_in(const Store& store);
// Appends nothing if the store's mark covers that one. A shard's mark never falls.
void describe_flushes(const Store& store, FlushMark mark, std::string& entries);

// How a script arrived. Only those of EVAL are ever evicted: their clients know what to do on NOSCRIPT.
inline constexpr char kLoadedScript = 'L';
inline constexpr char kEvaluatedScript = 'E';

// Whether the key is one of the shard's own tables, which no backup or other cluster may set.
bool is_shards_own(std::string_view key);
// For those tables, whose keys are absent while their values are empty.
std::string_view library_value(const Store& store, std::string_view key);
void describe_library_value(std::string_view key, std::string_view value, std::string& entries);

// Shards of a source may differ in a function, and share one shard of the standby. The key then has the
// latest value, and this table has the value for each slot that had another. Any change of the key here ends
// the table.
using Variants = SlotTable<std::string>;
bool may_vary(std::string_view key);
std::string variants_key(std::string_view key);
Variants variants_of(const Store& store, std::string_view key);
// Appends nothing if the store has just those.
void describe_variants(const Store& store, std::string_view key, const Variants& variants,
                       std::string& entries);

// As Dataset::libraries_of.
std::optional<replication::Libraries> libraries_in(const Store& store, const SlotSet& slots);

// The target gets the scripts that it lacks, each library that shares no name with what it has, and
// the pairings, cursors, variants and holds of migrations of the slots that move. If only one of the two
// shards has had some gateway's flush, the scripts of the other are dropped (K2).
std::unique_ptr<replication::LibraryImport> import_library_into(const Store& target);

}  // namespace quorate::keyspace
