// Sorted sets: the commands that work on a range of ranks, scores or names.
#include <cmath>
#include <cstdlib>
#include <string>

#include "commands/collections/sorted_sets.h"
#include "commands/families.h"

namespace quorate::commands {
namespace {

enum class By { kRank, kScore, kName };

// One end of a range, seen as a cut between two members.
struct Bound {
  std::int64_t rank = 0;
  double score = 0;
  std::string_view name;
  int infinite_name = 0;  // -1 for "-", 1 for "+".
  bool after = false;     // The cut lies after the members that equal the bound.

  bool parse_score(std::string_view text, bool upper) {
    const bool open = text.starts_with('(');
    after = upper != open;
    text.remove_prefix(open);
    if (const auto number = parse_double(text)) return score = *number, true;
    // Unlike a score, a bound may be empty or overflow.
    const std::string terminated(text);
    char* end = nullptr;
    score = std::strtod(terminated.c_str(), &end);
    return *end == '\0' && !std::isnan(score);
  }

  bool parse_name(std::string_view text, bool upper) {
    infinite_name = (text == "+") - (text == "-");
    if (!text.starts_with('(') && !text.starts_with('[')) return infinite_name != 0;
    after = upper != text.starts_with('(');
    name = text.substr(1);
    return true;
  }

  std::size_t members_before(const SortedSet& set, By by) const {
    if (by == By::kScore) {
      return set.count_before([&](double other, auto) { return after ? other <= score : other < score; });
    }
    if (infinite_name != 0) return infinite_name < 0 ? 0 : set.size();
    return set.count_before([&](double, auto other) { return after ? other() <= name : other() < name; });
  }
};

struct Range {
  By by;
  Bound low;
  Bound high;

  static std::optional<Range> parse(const Call& call, By by, std::size_t low_at, std::size_t high_at) {
    Range range = {by};
    if (by == By::kRank) {
      const auto start = call.integer(low_at);
      const auto stop = start ? call.integer(high_at) : std::nullopt;
      if (!stop) return std::nullopt;
      range.low.rank = *start;
      range.high.rank = *stop;
    } else if (by == By::kScore) {
      if (!range.low.parse_score(call[low_at], false) || !range.high.parse_score(call[high_at], true)) {
        return call.fail("ERR min or max is not a float"), std::nullopt;
      }
    } else if (!range.low.parse_name(call[low_at], false) || !range.high.parse_name(call[high_at], true)) {
      return call.fail("ERR min or max not valid string range item"), std::nullopt;
    }
    return range;
  }

  Ranks in(const Collection<SortedSet>& set) const {
    if (!set) return {};
    if (by == By::kRank) return Ranks::between(low.rank, high.rank, set.size());
    const std::size_t first = low.members_before(*set, by);
    return {first, std::max(first, high.members_before(*set, by)) - first};
  }
};

// What a command of the ZRANGE family asks for. Its name settles some of this, and its options the rest.
struct RangeQuery {
  std::optional<By> by;
  std::optional<bool> reverse;
  bool store = false;
  bool with_scores = false;
  std::int64_t offset = 0;
  std::int64_t limit = -1;

  bool parse_options(const Call& call, std::size_t next) {
    for (; next < call.size(); ++next) {
      if (!store && call.is(next, "withscores")) {
        with_scores = true;
      } else if (call.is(next, "limit") && next + 2 < call.size()) {
        const auto skipped = call.integer(++next);
        const auto count = skipped ? call.integer(++next) : std::nullopt;
        if (!count) return false;
        offset = *skipped;
        limit = *count;
      } else if (!reverse && call.is(next, "rev")) {
        reverse = true;
      } else if (!by && (call.is(next, "byscore") || call.is(next, "bylex"))) {
        by = call.is(next, "bylex") ? By::kName : By::kScore;
      } else {
        return call.fail(kSyntaxError), false;
      }
    }
    by = by.value_or(By::kRank);
    if (limit != -1 && by == By::kRank) {
      call.fail("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
      return false;
    }
    if (with_scores && by == By::kName) {
      return call.fail("ERR syntax error, WITHSCORES not supported in combination with BYLEX"), false;
    }
    return true;
  }

  Ranks narrowed(Ranks ranks, std::size_t size) const {
    if (by == By::kRank)
      return reverse == true ? Ranks{size - ranks.first - ranks.count, ranks.count} : ranks;
    if (static_cast<std::size_t>(offset) >= ranks.count) return {};
    const std::size_t count = std::min<std::size_t>(ranks.count - offset, limit);
    return {ranks.first + (reverse == true ? ranks.count - offset - count : offset), count};
  }
};

void run_query(Call& call, RangeQuery query) {
  const std::size_t key_at = query.store ? 2 : 1;
  if (!query.parse_options(call, key_at + 3)) return;
  const bool reverse = query.reverse == true;
  const bool swapped = reverse && query.by != By::kRank;
  const auto range = Range::parse(call, *query.by, key_at + 1 + swapped, key_at + 2 - swapped);
  if (!range) return;
  const Collection<SortedSet> set(call, call[key_at]);
  if (set.refused()) return;
  const Ranks ranks = query.narrowed(range->in(set), set.size());

  if (query.store) {
    call.allowance().take(ranks.count * sizeof(Scored));
    std::vector<Scored> members;
    members.reserve(ranks.count);
    if (set)
      visit_ranks(*set, ranks, false, [&](auto name, double score) { members.push_back({name, score}); });
    return store_members(call, call[1], std::move(members));
  }
  const MemberReply reply(call.reply, ranks.count, query.with_scores);
  if (set) visit_ranks(*set, ranks, reverse, [&](auto name, double score) { reply.add(name, score); });
}

void zrange(Call& call) { run_query(call, {}); }
void zrangestore(Call& call) { run_query(call, {.store = true}); }

template <By kBy, bool kReverse>
void fixed_range(Call& call) {
  run_query(call, {kBy, kReverse});
}

void count_range(Call& call, By by, bool remove) {
  const auto range = Range::parse(call, by, 2, 3);
  if (!range) return;
  Collection<SortedSet> set(call, call[1]);
  if (set.refused()) return;
  const Ranks ranks = range->in(set);
  call.reply.integer(ranks.count);
  if (!remove || ranks.count == 0) return;
  if (ranks.count == set.size()) return static_cast<void>(call.db.erase(set.key()));
  set->erase_ranks(ranks.first, ranks.count, set.recorder());
}

template <By kBy>
void zcount(Call& call) {
  count_range(call, kBy, false);
}

template <By kBy>
void zremrange(Call& call) {
  count_range(call, kBy, true);
}

constexpr Group kSortedSetRangeGroup = Group::kSortedSet;
constexpr Command kSortedSetRangeCommands[] = {
    {"zrange", -4, kRead, kSortedSetRangeGroup, kOneKey, zrange,
     "key start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]",
     "Returns a range of members."},
    {"zrangestore", -5, kWrite | kGrows | kUndoable, kSortedSetRangeGroup, kTwoKeys, zrangestore,
     "destination source start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count]",
     "Stores a range of members."},
    {"zrevrange", -4, kRead, kSortedSetRangeGroup, kOneKey, fixed_range<By::kRank, true>,
     "key start stop [WITHSCORES]", "Returns members by position, from the highest score."},
    {"zrangebyscore", -4, kRead, kSortedSetRangeGroup, kOneKey, fixed_range<By::kScore, false>,
     "key min max [WITHSCORES] [LIMIT offset count]", "Returns members by score."},
    {"zrevrangebyscore", -4, kRead, kSortedSetRangeGroup, kOneKey, fixed_range<By::kScore, true>,
     "key max min [WITHSCORES] [LIMIT offset count]", "Returns members by score, from the highest."},
    {"zrangebylex", -4, kRead, kSortedSetRangeGroup, kOneKey, fixed_range<By::kName, false>,
     "key min max [LIMIT offset count]", "Returns members of equal score by name."},
    {"zrevrangebylex", -4, kRead, kSortedSetRangeGroup, kOneKey, fixed_range<By::kName, true>,
     "key max min [LIMIT offset count]", "Returns members of equal score by name, from the last."},
    {"zcount", 4, kRead | kFast, kSortedSetRangeGroup, kOneKey, zcount<By::kScore>, "key min max",
     "Counts members by score."},
    {"zlexcount", 4, kRead | kFast, kSortedSetRangeGroup, kOneKey, zcount<By::kName>, "key min max",
     "Counts members of equal score by name."},
    {"zremrangebyrank", 4, kWrite | kUndoable, kSortedSetRangeGroup, kOneKey, zremrange<By::kRank>,
     "key start stop", "Removes members by position."},
    {"zremrangebyscore", 4, kWrite | kUndoable, kSortedSetRangeGroup, kOneKey, zremrange<By::kScore>,
     "key min max", "Removes members by score."},
    {"zremrangebylex", 4, kWrite | kUndoable, kSortedSetRangeGroup, kOneKey, zremrange<By::kName>,
     "key min max", "Removes members of equal score by name."},
};

}  // namespace

Family sorted_set_range_commands() { return kSortedSetRangeCommands; }

}  // namespace quorate::commands
