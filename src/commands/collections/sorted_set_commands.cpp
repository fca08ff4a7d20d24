// Sorted sets: the commands that work on members by name, and the pops.
#include "commands/collections/sorted_sets.h"

#include <cmath>

#include <absl/container/inlined_vector.h>

#include "commands/families.h"
#include "commands/sampling.h"

namespace quorate::commands {
namespace {

void add_with(Call& call, AddOptions options) {
  std::size_t next = 2;
  for (; next < call.size(); ++next) {
    bool* option = call.is(next, "nx")     ? &options.only_new
                   : call.is(next, "xx")   ? &options.only_existing
                   : call.is(next, "gt")   ? &options.only_greater
                   : call.is(next, "lt")   ? &options.only_less
                   : call.is(next, "ch")   ? &options.count_changed
                   : call.is(next, "incr") ? &options.increment
                                           : nullptr;
    if (option == nullptr) break;
    *option = true;
  }
  const std::size_t left = call.size() - next;
  if (left == 0 || left % 2 != 0) return call.fail(kSyntaxError);
  if (options.only_new && options.only_existing) {
    return call.fail("ERR XX and NX options at the same time are not compatible");
  }
  if (options.only_new + options.only_greater + options.only_less > 1) {
    return call.fail("ERR GT, LT, and/or NX options at the same time are not compatible");
  }
  if (options.increment && left > 2)
    return call.fail("ERR INCR option supports a single increment-element pair");

  absl::InlinedVector<Scored, 8> members;
  for (; next < call.size(); next += 2) {
    const auto score = call.real(next);
    if (!score) return;
    members.push_back({call[next + 1], *score});
  }
  add_members(call, members, options);
}

void zadd(Call& call) { add_with(call, {}); }
void zincrby(Call& call) { add_with(call, {.increment = true}); }

void reply_with_scores(Call& call, bool as_list) {
  const Collection<SortedSet> set(call, call[1]);
  if (set.refused()) return;
  if (as_list) call.reply.array(call.size() - 2);
  for (const std::string_view name : call.args.subspan(2)) {
    const auto score = set ? set->score(name) : std::nullopt;
    score ? call.reply.real(*score) : call.reply.null();
  }
}

void zscore(Call& call) { reply_with_scores(call, false); }
void zmscore(Call& call) { reply_with_scores(call, true); }

template <bool kReverse>
void zrank(Call& call) {
  if (call.size() > 4) return call.fail_arity();
  const bool with_score = call.size() == 4;
  if (with_score && !call.is(3, "withscore")) return call.fail(kSyntaxError);
  const Collection<SortedSet> set(call, call[1]);
  if (set.refused()) return;
  const auto found = set ? set->score(call[2]) : std::nullopt;
  if (!found) return with_score ? call.reply.null_array() : call.reply.null();
  const std::size_t rank = set->count_before(
      [&](double score, auto name) { return score != *found ? score < *found : name() < call[2]; });
  if (with_score) call.reply.array(2);
  call.reply.integer(kReverse ? set.size() - 1 - rank : rank);
  if (with_score) call.reply.real(*found);
}

void zrandmember(Call& call) {
  std::optional<Sample> sample;
  if (call.size() > 2 && !(sample = Sample::parse(call, "withscores"))) return;
  const Collection<SortedSet> set(call, call[1]);
  if (set.refused()) return;
  if (!sample) return set ? call.reply.bulk(set->pick(call.random()).first) : call.reply.null();
  if (set && !sample->fits(call, *set)) return;
  const MemberReply reply(call.reply, sample->taken_from(set.size()), sample->with_values);
  if (set) sample->draw(call, *set, [&](const auto& member) { reply.add(member.first, member.second); });
}

// Writes each member and its score, as a pair of their own if `nested`. `count` must not exceed the size.
void pop_members(Call& call, Collection<SortedSet>& set, bool highest, std::size_t count, bool nested) {
  const Ranks ranks = {highest ? set.size() - count : 0, count};
  visit_ranks(*set, ranks, highest, [&](std::string_view name, double score) {
    if (nested) call.reply.array(2);
    call.reply.bulk(name);
    call.reply.real(score);
  });
  set->erase_ranks(ranks.first, ranks.count, set.recorder());
  set.erase_if_empty();
}

template <bool kHighest>
void zpop(Call& call) {
  if (call.size() > 3) return call.fail(kSyntaxError);
  const auto wanted = call.size() == 3 ? call.non_negative(2) : 1;
  if (!wanted) return;
  Collection<SortedSet> set(call, call[1]);
  if (set.refused()) return;
  const std::size_t count = std::min<std::size_t>(*wanted, set.size());
  const bool nested = call.size() == 3 && call.reply.resp3();
  call.reply.array(nested ? count : 2 * count);
  if (set) pop_members(call, set, kHighest, count, nested);
}

template <bool kHighest>
void bzpop(Call& call) {
  const auto timeout = call.timeout_in_seconds(call.size() - 1);
  if (!timeout) return;
  pop_from_first<SortedSet>(call, call.args.subspan(1, call.size() - 2), timeout, [&](auto& set) {
    call.reply.array(3);
    call.reply.bulk(set.key());
    pop_members(call, set, kHighest, 1, false);
  });
}

void zmpop(Call& call) {
  const auto pop = MultiPop::parse(call, "min", "max");
  if (!pop) return;
  pop_from_first<SortedSet>(call, pop->keys, pop->timeout_ms, [&](auto& set) {
    pop_members(call, set, pop->from_back, pop->begin_reply(call, set.key(), set.size()), true);
  });
}

constexpr Group kSortedSetGroup = Group::kSortedSet;
constexpr Command kSortedSetCommands[] = {
    {"zadd", -4, kWrite | kGrows | kFast, kSortedSetGroup, kOneKey, zadd,
     "key [NX | XX] [GT | LT] [CH] [INCR] score member [score member ...]",
     "Adds members or sets their scores."},
    {"zincrby", 4, kWrite | kGrows | kFast, kSortedSetGroup, kOneKey, zincrby, "key increment member",
     "Adds to a member's score."},
    {"zrem", -3, kWrite | kFast, kSortedSetGroup, kOneKey, remove_members<SortedSet>,
     "key member [member ...]", "Removes members."},
    {"zcard", 2, kRead | kFast, kSortedSetGroup, kOneKey, reply_with_size<SortedSet>, "key",
     "Counts the members."},
    {"zscore", 3, kRead | kFast, kSortedSetGroup, kOneKey, zscore, "key member", "Returns a member's score."},
    {"zmscore", -3, kRead | kFast | kNoWithScores, kSortedSetGroup, kOneKey, zmscore,
     "key member [member ...]", "Returns several members' scores."},
    {"zrank", -3, kRead | kFast, kSortedSetGroup, kOneKey, zrank<false>, "key member [WITHSCORE]",
     "Returns a member's position from the lowest score."},
    {"zrevrank", -3, kRead | kFast, kSortedSetGroup, kOneKey, zrank<true>, "key member [WITHSCORE]",
     "Returns a member's position from the highest score."},
    {"zrandmember", -2, kRead, kSortedSetGroup, kOneKey, zrandmember, "key [count [WITHSCORES]]",
     "Returns random members."},
    {"zscan", -3, kRead | kNoWithScores, kSortedSetGroup, kOneKey, scan_members<SortedSet>,
     "key cursor [MATCH pattern] [COUNT count] [NOSCORES]", "Returns the members a few at a time."},
    {"zpopmin", -2, kWrite | kFast | kUndoable | kReturnsPairs, kSortedSetGroup, kOneKey, zpop<false>,
     "key [count]", "Takes the lowest members."},
    {"zpopmax", -2, kWrite | kFast | kUndoable | kReturnsPairs, kSortedSetGroup, kOneKey, zpop<true>,
     "key [count]", "Takes the highest members."},
    {"bzpopmin",
     -3,
     kWrite | kFast | kBlocking | kUndoable,
     kSortedSetGroup,
     {1, -2},
     bzpop<false>,
     "key [key ...] timeout",
     "Takes the lowest member, waiting for one if need be."},
    {"bzpopmax",
     -3,
     kWrite | kFast | kBlocking | kUndoable,
     kSortedSetGroup,
     {1, -2},
     bzpop<true>,
     "key [key ...] timeout",
     "Takes the highest member, waiting for one if need be."},
    {"zmpop",
     -4,
     kWrite | kUndoable,
     kSortedSetGroup,
     {.count_at = 1},
     zmpop,
     "numkeys key [key ...] MIN | MAX [COUNT count]",
     "Takes members from the first set that has any."},
    {"bzmpop",
     -5,
     kWrite | kBlocking | kUndoable,
     kSortedSetGroup,
     {.count_at = 2},
     zmpop,
     "timeout numkeys key [key ...] MIN | MAX [COUNT count]",
     "Like ZMPOP, but waits for a member."},
};

}  // namespace

void add_members(Call& call, std::span<const Scored> members, const AddOptions& options) {
  Collection<SortedSet> set(call, call[1]);
  if (set.refused()) return;
  if (!set && options.only_existing) return options.increment ? call.reply.null() : call.reply.integer(0);
  set.or_create();

  std::size_t counted = 0;
  std::optional<double> result;
  for (auto [name, score] : members) {
    const SortedSet::Lookup old = set->look_up(name);
    if (old.score ? options.only_new : options.only_existing) continue;
    if (old.score) {
      if (options.increment) score += *old.score;
      if (std::isnan(score)) return call.fail("ERR resulting score is not a number (NaN)");
      if ((options.only_greater && score <= *old.score) || (options.only_less && score >= *old.score))
        continue;
    }
    result = score;
    if (score == old.score) continue;
    set->put(old, score, set.recorder());
    counted += !old.score || options.count_changed;
  }
  if (!options.increment) return call.reply.integer(counted);
  result ? call.reply.real(*result) : call.reply.null();
}

void store_members(Call& call, std::string_view key, std::vector<Scored> members) {
  call.reply.integer(members.size());
  if (members.empty()) return static_cast<void>(call.db.erase(key));
  const auto names = detach(call, members, &Scored::name);
  auto& set = call.db.create<SortedSet>(key);
  for (const auto& [name, score] : members) {
    call.spend();
    set.put(set.look_up(name), score, call.db.recorder(key));
  }
}

Family sorted_set_commands() { return kSortedSetCommands; }

}  // namespace quorate::commands
