// Sets.
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "commands/collections/collection.h"
#include "commands/families.h"
#include "commands/sampling.h"
#include "commands/string_map.h"
#include "keyspace/set/set.h"

namespace quorate::commands {
namespace {

using keyspace::Set;
using Names = std::vector<std::string_view>;

void sadd(Call& call) {
  Collection<Set> set(call, call[1]);
  if (set.refused()) return;
  const std::size_t before = set.size();
  for (const std::string_view name : call.args.subspan(2)) set.or_create().insert(name, set.recorder());
  call.reply.integer(set.size() - before);
}

template <bool kAsList>
void sismember(Call& call) {
  const Collection<Set> set(call, call[1]);
  if (set.refused()) return;
  if (kAsList) call.reply.array(call.size() - 2);
  for (const std::string_view name : call.args.subspan(2)) call.reply.integer(set && set->contains(name));
}

void write_all(Call& call, const Collection<Set>& set) {
  call.reply.set(set.size());
  if (set) set->for_each([&](std::string_view name) { call.spend(), call.reply.bulk(name); });
}

void smembers(Call& call) {
  const Collection<Set> set(call, call[1]);
  if (!set.refused()) write_all(call, set);
}

void smove(Call& call) {
  Collection<Set> source(call, call[1]);
  if (source.refused()) return;
  if (!source) return call.reply.integer(0);
  Collection<Set> destination(call, call[2]);
  if (destination.refused()) return;
  if (call[1] == call[2]) return call.reply.integer(source->contains(call[3]));
  const bool moved = source->erase(call[3], source.recorder());
  source.erase_if_empty();
  if (moved) destination.or_create().insert(call[3], destination.recorder());
  call.reply.integer(moved);
}

void spop(Call& call) {
  if (call.size() > 3) return call.fail(kSyntaxError);
  const bool counted = call.size() == 3;
  const auto count = counted ? call.non_negative(2) : 1;
  if (!count) return;
  Collection<Set> set(call, call[1]);
  if (set.refused()) return;
  if (counted && static_cast<std::size_t>(*count) >= set.size()) {
    write_all(call, set);
    return static_cast<void>(call.db.erase(set.key()));
  }
  if (!set) return call.reply.null();
  if (counted) call.reply.set(*count);
  for (std::int64_t i = 0; i < *count; ++i) {
    const std::string_view name = set->pick(call.random());
    call.reply.bulk(name);
    set->erase(name, set.recorder());
  }
  set.erase_if_empty();
}

void srandmember(Call& call) {
  if (call.size() > 3) return call.fail(kSyntaxError);
  std::optional<Sample> sample;
  if (call.size() == 3 && !(sample = Sample::parse(call, ""))) return;
  const Collection<Set> set(call, call[1]);
  if (set.refused()) return;
  if (!sample) return set ? call.reply.bulk(set->pick(call.random())) : call.reply.null();
  if (set && !sample->fits(call, *set)) return;
  call.reply.array(sample->taken_from(set.size()));
  if (set) sample->draw(call, *set, [&](std::string_view name) { call.reply.bulk(name); });
}

// Nothing after WRONGTYPE. The work stops soon after `limit` names have been found.
std::optional<Names> combine(Call& call, Args keys, SetOperation operation, std::size_t limit = SIZE_MAX) {
  std::vector<Collection<Set>> sets;
  for (const std::string_view key : keys) {
    if (sets.emplace_back(call, key).refused()) return std::nullopt;
  }
  Names names;
  Allowance& allowance = call.allowance();
  const auto keep = [&](std::string_view name) {
    allowance.take_element_of(names);
    names.push_back(name);
  };
  if (operation == SetOperation::kUnion) {
    // Only what the largest set lacks needs remembering.
    std::iter_swap(sets.begin(), std::ranges::max_element(sets, {}, &Collection<Set>::size));
    if (!sets[0]) return names;
    names.reserve(sets[0].size());
    sets[0]->for_each(keep);
    absl::flat_hash_set<std::string_view, StringHash> seen;
    const auto add = [&](std::string_view name) {
      call.spend();
      if (sets[0]->contains(name) || (sets.size() > 2 && !seen.insert(name).second)) return;
      allowance.take_element_of(seen);
      keep(name);
    };
    for (const auto& set : std::span(sets).subspan(1)) {
      if (set) set->for_each(add);
    }
    return names;
  }
  const bool wanted_in_others = operation == SetOperation::kIntersection;
  if (wanted_in_others) std::ranges::sort(sets, {}, &Collection<Set>::size);
  if (!sets[0]) return names;
  const auto test = [&](std::string_view name) {
    call.spend(sets.size());
    const auto agrees = [&](const auto& other) {
      return (other && other->contains(name)) == wanted_in_others;
    };
    if (std::all_of(sets.begin() + 1, sets.end(), agrees)) keep(name);
  };
  std::uint64_t cursor = 0;
  do {
    cursor = sets[0]->scan(cursor, test);
  } while (cursor != 0 && names.size() < limit);
  return names;
}

template <SetOperation kOperation>
void reply_combined(Call& call) {
  const auto names = combine(call, call.args.subspan(1), kOperation);
  if (!names) return;
  call.reply.set(names->size());
  for (const std::string_view name : *names) call.reply.bulk(name);
}

template <SetOperation kOperation>
void store_combined(Call& call) {
  auto names = combine(call, call.args.subspan(2), kOperation);
  if (!names) return;
  call.reply.integer(names->size());
  if (names->empty()) return static_cast<void>(call.db.erase(call[1]));
  const auto copies = detach(call, *names);
  Set& set = call.db.create<Set>(call[1]);
  for (const std::string_view name : *names) {
    call.spend();
    set.insert(name, call.db.recorder(call[1]));
  }
}

void sintercard(Call& call) {
  const auto key_count = call.integer_between(1, 1, INT64_MAX, "ERR numkeys should be greater than 0");
  if (!key_count) return;
  if (static_cast<std::size_t>(*key_count) > call.size() - 2) {
    return call.fail("ERR Number of keys can't be greater than number of args");
  }
  std::size_t limit = SIZE_MAX;
  for (std::size_t i = 2 + *key_count; i < call.size(); i += 2) {
    if (!call.is(i, "limit") || i + 1 == call.size()) return call.fail(kSyntaxError);
    const auto given = call.non_negative(i + 1, "ERR LIMIT can't be negative");
    if (!given) return;
    limit = *given == 0 ? SIZE_MAX : *given;
  }
  const auto names = combine(call, call.args.subspan(2, *key_count), SetOperation::kIntersection, limit);
  if (names) call.reply.integer(std::min(names->size(), limit));
}

constexpr Group kSetGroup = Group::kSet;
constexpr std::string_view kMembersUsage = "key member [member ...]";
constexpr std::string_view kKeysUsage = "key [key ...]";
constexpr std::string_view kStoreUsage = "destination key [key ...]";
constexpr Command kSetCommands[] = {
    {"sadd", -3, kWrite | kGrows | kFast, kSetGroup, kOneKey, sadd, kMembersUsage, "Adds members."},
    {"srem", -3, kWrite | kFast, kSetGroup, kOneKey, remove_members<Set>, kMembersUsage, "Removes members."},
    {"scard", 2, kRead | kFast, kSetGroup, kOneKey, reply_with_size<Set>, "key", "Counts the members."},
    {"sismember", 3, kRead | kFast, kSetGroup, kOneKey, sismember<false>, "key member",
     "Tests for a member."},
    {"smismember", -3, kRead | kFast, kSetGroup, kOneKey, sismember<true>, kMembersUsage,
     "Tests for members."},
    {"smembers", 2, kRead, kSetGroup, kOneKey, smembers, "key", "Returns all members."},
    {"sscan", -3, kRead, kSetGroup, kOneKey, scan_members<Set>, "key cursor [MATCH pattern] [COUNT count]",
     "Returns the members a few at a time."},
    {"smove", 4, kWrite | kMayGrow | kFast, kSetGroup, kTwoKeys, smove, "source destination member",
     "Moves a member from one set to another."},
    {"spop", -2, kWrite | kFast | kUndoable, kSetGroup, kOneKey, spop, "key [count]",
     "Takes random members."},
    {"srandmember", -2, kRead, kSetGroup, kOneKey, srandmember, "key [count]", "Returns random members."},
    {"sunion", -2, kRead, kSetGroup, kAllKeys, reply_combined<SetOperation::kUnion>, kKeysUsage,
     "Returns the members of any set."},
    {"sinter", -2, kRead, kSetGroup, kAllKeys, reply_combined<SetOperation::kIntersection>, kKeysUsage,
     "Returns the members of every set."},
    {"sdiff", -2, kRead, kSetGroup, kAllKeys, reply_combined<SetOperation::kDifference>, kKeysUsage,
     "Returns the members of only the first set."},
    {"sunionstore", -3, kWrite | kGrows | kUndoable, kSetGroup, kAllKeys,
     store_combined<SetOperation::kUnion>, kStoreUsage, "Stores the members of any set."},
    {"sinterstore", -3, kWrite | kGrows | kUndoable, kSetGroup, kAllKeys,
     store_combined<SetOperation::kIntersection>, kStoreUsage, "Stores the members of every set."},
    {"sdiffstore", -3, kWrite | kGrows | kUndoable, kSetGroup, kAllKeys,
     store_combined<SetOperation::kDifference>, kStoreUsage, "Stores the members of only the first set."},
    {"sintercard",
     -3,
     kRead,
     kSetGroup,
     {.count_at = 1},
     sintercard,
     "numkeys key [key ...] [LIMIT limit]",
     "Counts the members of every set."},
};

}  // namespace

Family set_commands() { return kSetCommands; }

}  // namespace quorate::commands
