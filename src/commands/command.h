// How a command is declared. This one declaration drives dispatch, routing, ACLs, COMMAND and the reference.
//
//   constexpr Command kCommands[] = {
//       {"get", 2, kRead | kFast, Group::kString, kOneKey, get, "key", "Returns a string."},
//       {"xgroup|create", -5, kWrite | kGrows, Group::kStream, {2, 2}, xgroup_create, "key group id", "..."},
//   };
//
// A name with a bar is a subcommand. Its container (XGROUP) and HELP are made for it.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "resp/request_parser.h"

namespace quorate::commands {

using resp::Args;
class Executor;
struct Call;
struct Need;
struct Session;

// Writes exactly one reply, unless Call::block returned true.
using Handler = void (*)(Call& call);

using Flags = std::uint64_t;

enum Flag : Flags {
  kRead = 1 << 0,         // Depends on data: needs an open gate, and its reply waits for confirmation.
  kWrite = 1 << 1,        // May change data. Not combined with kRead.
  kGrows = 1 << 2,        // May use more memory, so it is refused with OOM at the limit.
  kFast = 1 << 3,         // Takes constant or logarithmic time.
  kBlocking = 1 << 4,     // May wait.
  kAdmin = 1 << 5,        // In @admin and @dangerous, and not for scripts.
  kDangerous = 1 << 6,    // In @dangerous.
  kNoScript = 1 << 7,     // Refused in scripts and ONCE.
  kNoMulti = 1 << 8,      // Refused in a transaction.
  kNoAuth = 1 << 9,       // Allowed before authentication, and to every user.
  kSecret = 1 << 10,      // Its arguments must stay out of logs.
  kRouted = 1 << 11,      // Runs only where its slot is served, but its reply needs no confirmation.
  kChannels = 1 << 12,    // Its "keys" are shard channels.
  kUnqueued = 1 << 13,    // Runs at once inside MULTI.
  kSubscribed = 1 << 14,  // Allowed on a RESP2 connection that has subscriptions.
  kRunsOthers = 1 << 15,  // Runs other commands, which decide its ACL category and whether it grows.
  kOnReplicas = 1 << 16,  // With kRead or kWrite: a node that leads no shard answers it too, from its copy.
  // It can be stopped half-way, or its effects can far outgrow its arguments. So it runs under an undo log.
  kUndoable = 1 << 17,
  kReturnsValue = 1 << 18,    // A write whose reply can be as large as the value of one of its keys.
  kReadsOtherKeys = 1 << 19,  // Besides those that its arguments name.

  // Logic asks for these flags, and never for a command's name.
  kPublishes = 1 << 20,
  kSubscribes = 1 << 21,
  kUnsubscribes = 1 << 22,
  kTakesPatterns = 1 << 23,   // Its channels are patterns.
  kAwaitsMessages = 1 << 24,  // On a gateway's link, its reply follows all messages that the node holds.
  kScriptByBody = 1 << 25,    // Its first argument is a script,
  kScriptByHash = 1 << 26,    // or a script's SHA-1,
  kCallsFunction = 1 << 27,   // or a function's name.
  kManagesScripts = 1 << 28,  // It shows or changes the stored scripts, which are the same on all shards.
  kBeginsTransaction = 1 << 29,
  kRunsTransaction = 1 << 30,
  kLogsIn = 1ULL << 31,
  kGreets = 1ULL << 32,         // It logs in too, if it has the arguments for that.
  kResetsSession = 1ULL << 33,  // It returns the connection to its first state.
  kListsKeys = 1ULL << 34,      // It lists the keys of a whole shard,
  kPaged = 1ULL << 35,          // by a cursor.
  kFlushes = 1ULL << 36,
  kDuringRestore = 1ULL << 37,  // It has no key and shows none, so it may run while slots are restored.
  kOperates = 1ULL << 38,       // An operator's tool sends it, so it may run past maxclients.
  kConfidential = 1ULL << 39,   // It shows or changes users, settings or other clients' keys.
  kIrrevocable = 1ULL << 40,    // A transaction that is rolled back cannot undo it.
  kAwaitsDisks = 1ULL << 41,
  kSorts = 1ULL << 42,         // It takes a list, a set or a sorted set.
  kRepeatsKeys = 1ULL << 43,   // It may write one key twice, and each write has its event.
  kMovesData = 1ULL << 44,     // From its first key to its second.
  kReturnsPairs = 1ULL << 45,  // With no WITHSCORES, its reply can hold pairs, which RESP3 nests differently.
  kNoWithScores = 1ULL << 46,  // It reads a sorted set, and any WITHSCORES among its arguments is data.
  kInAnyRole = 1ULL << 47,     // It neither shows nor changes a key, so a standby runs it too.
  // It may use more memory, but runs at the limit, as in Redis. Far past the limit it is undone if it has
  // used more. A write that has neither this flag nor kGrows must add nothing.
  kMayGrow = 1ULL << 48,
  // Clients send it to every primary, and nothing in the replies shows that they have left one out.
  kForEveryShard = 1ULL << 49,
};

// The family that documentation lists it under. Most are ACL categories too.
enum class Group : std::uint8_t {
  kGeneric,  // @keyspace
  kString,
  kBitmap,
  kHyperLogLog,
  kHash,
  kList,
  kSet,
  kSortedSet,
  kGeo,
  kStream,
  kPubSub,
  kTransactions,
  kScripting,
  kConnection,
  kServer,
  kCluster,
};

// Which arguments are keys; the command's name is argument 0. The ways add up.
struct Keys {
  int first = 0;  // 0 for none.
  int last = 0;   // Inclusive. Negative counts from the end: -1 is the last argument.
  int step = 1;
  int count_at = 0;  // The index of a "numkeys" argument, which that many keys follow.
  // Appends the indexes of further keys. Arity has been checked, but nothing else.
  void (*find)(Args args, std::vector<int>& indexes) = nullptr;
  int inner_at = 0;  // The index at which another command starts, whose keys count too.

  constexpr bool movable() const { return count_at != 0 || find != nullptr; }
};

inline constexpr Keys kNoKeys{};
inline constexpr Keys kOneKey{1, 1};
inline constexpr Keys kTwoKeys{1, 2};
inline constexpr Keys kAllKeys{1, -1};

struct Command {
  std::string_view name;  // In lower case.
  int arity;              // Counts the name. Negative means at least that many.
  Flags flags;
  Group group;
  Keys keys;
  Handler handler;
  std::string_view usage;    // The arguments: "key value [NX | XX]".
  std::string_view summary;  // One sentence.
  // Corrects what the flags say that this request needs from the gate. It changes nothing else.
  void (*refine)(Executor& executor, const Session& session, Args args, Need& need) = nullptr;

  // Set by the table.
  std::uint16_t id = 0;  // Its index in Table::all().
  std::uint16_t first_subcommand = 0;
  std::uint16_t subcommand_count = 0;

  bool has(Flags any_of) const { return (flags & any_of) != 0; }
  bool only_reads_or_deletes() const { return !has(kGrows) && group <= Group::kStream; }
  bool accepts(std::size_t count) const {
    return arity >= 0 ? count == static_cast<std::size_t>(arity) : count >= static_cast<std::size_t>(-arity);
  }
};

using Family = std::span<const Command>;

}  // namespace quorate::commands
