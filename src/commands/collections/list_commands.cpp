// Lists.
#include <string>

#include "commands/collections/collection.h"
#include "commands/families.h"
#include "commands/session.h"
#include "keyspace/list/list.h"

namespace quorate::commands {
namespace {

using keyspace::End;
using keyspace::List;

constexpr End kLeft = End::kFront;
constexpr End kRight = End::kBack;

template <End kEnd, bool kCreate>
void push(Call& call) {
  Collection<List> list(call, call[1]);
  if (list.refused()) return;
  if (list || kCreate) {
    for (const std::string_view element : call.args.subspan(2))
      list.or_create().push(kEnd, element, list.recorder());
  }
  call.reply.integer(list.size());
}

void write_elements(Call& call, keyspace::ChunkList::Iterator element, End towards, std::size_t count) {
  for (; count > 0; --count, element.step_towards(towards)) call.reply.bulk(*element);
}

// `count` must not exceed the size.
void pop_elements(Call& call, Collection<List>& list, End end, std::size_t count) {
  write_elements(call, list->elements().at(end), opposite(end), count);
  if (call.reply_is_too_long()) return;
  if (count == list.size()) return static_cast<void>(call.db.erase(list.key()));
  list->pop(end, count, list.recorder());
}

template <End kEnd>
void pop(Call& call) {
  if (call.size() > 3) return call.fail_arity();
  const bool counted = call.size() == 3;
  const auto wanted = counted ? call.non_negative(2) : 1;
  if (!wanted) return;
  Collection<List> list(call, call[1]);
  if (list.refused()) return;
  if (!list) return counted ? call.reply.null_array() : call.reply.null();
  const std::size_t count = std::min<std::size_t>(*wanted, list.size());
  if (counted) call.reply.array(count);
  pop_elements(call, list, kEnd, count);
}

template <End kEnd>
void blocking_pop(Call& call) {
  const auto timeout = call.timeout_in_seconds(call.size() - 1);
  if (!timeout) return;
  pop_from_first<List>(call, call.args.subspan(1, call.size() - 2), timeout, [&](auto& list) {
    call.reply.array(2);
    call.reply.bulk(list.key());
    pop_elements(call, list, kEnd, 1);
  });
}

void lmpop(Call& call) {
  const auto pop = MultiPop::parse(call, "left", "right");
  if (!pop) return;
  pop_from_first<List>(call, pop->keys, pop->timeout_ms, [&](auto& list) {
    pop_elements(call, list, pop->from_back ? kRight : kLeft,
                 pop->begin_reply(call, list.key(), list.size()));
  });
}

void move_element(Call& call, End from, End to) {
  std::optional<std::int64_t> timeout;
  if (call.command.has(kBlocking) && !(timeout = call.timeout_in_seconds(call.size() - 1))) return;
  Collection<List> source(call, call[1]);
  if (source.refused()) return;
  if (!source || (timeout && call.must_give_way(call[1], source.size()))) {
    if (timeout && call.block({call.args.subspan(1, 1), List::kType, *timeout})) return;
    return call.session.blocked ? call.reply.null_array() : call.reply.null();
  }
  Collection<List> destination(call, call[2]);
  if (destination.refused()) return;
  const std::string element(*source->elements().at(from));
  call.reply.bulk(element);
  if (call.reply_is_too_long()) return;
  source->pop(from, 1, source.recorder());
  destination.or_create().push(to, element, destination.recorder());
  source.erase_if_empty();
}

void rpoplpush(Call& call) { move_element(call, kRight, kLeft); }

void lmove(Call& call) {
  for (const std::size_t index : {3, 4}) {
    if (!call.is(index, "left") && !call.is(index, "right")) return call.fail(kSyntaxError);
  }
  move_element(call, call.is(3, "left") ? kLeft : kRight, call.is(4, "left") ? kLeft : kRight);
}

template <bool kTrim>
void range(Call& call) {
  const auto start = call.integer(2);
  const auto stop = start ? call.integer(3) : std::nullopt;
  if (!stop) return;
  Collection<List> list(call, call[1]);
  if (list.refused()) return;
  const auto [first, count] = Ranks::between(*start, *stop, list.size());
  if (!kTrim) {
    call.reply.array(count);
    if (count > 0) write_elements(call, list->elements().at(first), kRight, count);
    return;
  }
  if (count == 0) {
    call.db.erase(list.key());
  } else {
    list->pop(kLeft, first, list.recorder());
    list->pop(kRight, list.size() - count, list.recorder());
  }
  call.reply.ok();
}

template <bool kSet>
void at_index(Call& call) {
  Collection<List> list(call, call[1]);
  if (list.refused()) return;
  if (!list) return kSet ? call.fail(kNoSuchKey) : call.reply.null();
  const auto given = call.integer(2);
  if (!given) return;
  const std::size_t index = *given + (*given < 0 ? list.size() : 0);
  if (index >= list.size()) return kSet ? call.fail("ERR index out of range") : call.reply.null();
  if (!kSet) return call.reply.bulk(*list->elements().at(index));
  list->replace(index, call[3], list.recorder());
  call.reply.ok();
}

void linsert(Call& call) {
  const bool after = call.is(2, "after");
  if (!after && !call.is(2, "before")) return call.fail(kSyntaxError);
  Collection<List> list(call, call[1]);
  if (list.refused()) return;
  if (!list) return call.reply.integer(0);
  auto element = list->elements().at(kLeft);
  for (std::size_t index = 0; index < list.size(); ++index, element.step_towards(kRight)) {
    if (*element != call[3]) continue;
    list->insert(index + after, call[4], list.recorder());
    return call.reply.integer(list.size());
  }
  call.reply.integer(-1);
}

void lrem(Call& call) {
  const auto count = call.integer_between(2, -INT64_MAX, INT64_MAX);
  if (!count) return;
  Collection<List> list(call, call[1]);
  if (list.refused()) return;
  const std::size_t limit = *count == 0 ? SIZE_MAX : std::abs(*count);
  call.reply.integer(list ? list->remove(call[3], *count < 0 ? kRight : kLeft, limit, list.recorder()) : 0);
  list.erase_if_empty();
}

struct PositionQuery {
  std::int64_t rank = 1;
  std::optional<std::int64_t> count;
  std::int64_t max_length = 0;

  bool parse(const Call& call) {
    for (std::size_t i = 3; i < call.size(); i += 2) {
      if (i + 1 == call.size()) return call.fail(kSyntaxError), false;
      std::optional<std::int64_t> value;
      if (call.is(i, "rank")) {
        value = call.integer_between(i + 1, -INT64_MAX, INT64_MAX);
        rank = value.value_or(1);
      } else if (call.is(i, "count")) {
        count = value = call.non_negative(i + 1, "ERR COUNT can't be negative");
      } else if (call.is(i, "maxlen")) {
        value = call.non_negative(i + 1, "ERR MAXLEN can't be negative");
        max_length = value.value_or(0);
      } else {
        call.fail(kSyntaxError);
      }
      if (!value) return false;
      if (rank == 0) {
        call.fail(
            "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use "
            "negative to start from the end of the list");
        return false;
      }
    }
    return true;
  }
};

void lpos(Call& call) {
  PositionQuery query;
  if (!query.parse(call)) return;
  const Collection<List> list(call, call[1]);
  if (list.refused()) return;
  const End from = query.rank < 0 ? kRight : kLeft;
  const std::size_t length =
      std::min<std::size_t>(list.size(), query.max_length == 0 ? SIZE_MAX : query.max_length);
  const std::size_t wanted = query.count == 0 ? SIZE_MAX : query.count.value_or(1);
  const std::size_t mark = call.reply.mark();
  std::size_t found = 0;
  if (list) {
    std::int64_t skipped = std::abs(query.rank) - 1;
    auto element = list->elements().at(from);
    for (std::size_t step = 0; step < length && found < wanted;
         ++step, element.step_towards(opposite(from))) {
      if (*element != call[2] || skipped-- > 0) continue;
      call.reply.integer(from == kLeft ? step : list.size() - 1 - step);
      ++found;
    }
  }
  if (query.count) return call.reply.array_at(mark, found);
  if (found == 0) call.reply.null();
}

constexpr Group kListGroup = Group::kList;
constexpr std::string_view kPushUsage = "key element [element ...]";
constexpr Command kListCommands[] = {
    {"lpush", -3, kWrite | kGrows | kFast, kListGroup, kOneKey, push<kLeft, true>, kPushUsage,
     "Adds at the front."},
    {"rpush", -3, kWrite | kGrows | kFast, kListGroup, kOneKey, push<kRight, true>, kPushUsage,
     "Adds at the back."},
    {"lpushx", -3, kWrite | kGrows | kFast, kListGroup, kOneKey, push<kLeft, false>, kPushUsage,
     "Adds at the front of a list that exists."},
    {"rpushx", -3, kWrite | kGrows | kFast, kListGroup, kOneKey, push<kRight, false>, kPushUsage,
     "Adds at the back of a list that exists."},
    {"lpop", -2, kWrite | kFast | kReturnsValue, kListGroup, kOneKey, pop<kLeft>, "key [count]",
     "Takes from the front."},
    {"rpop", -2, kWrite | kFast | kReturnsValue, kListGroup, kOneKey, pop<kRight>, "key [count]",
     "Takes from the back."},
    {"blpop",
     -3,
     kWrite | kBlocking,
     kListGroup,
     {1, -2},
     blocking_pop<kLeft>,
     "key [key ...] timeout",
     "Takes the first element, waiting for one if need be."},
    {"brpop",
     -3,
     kWrite | kBlocking,
     kListGroup,
     {1, -2},
     blocking_pop<kRight>,
     "key [key ...] timeout",
     "Takes the last element, waiting for one if need be."},
    {"lmpop",
     -4,
     kWrite | kReturnsValue,
     kListGroup,
     {.count_at = 1},
     lmpop,
     "numkeys key [key ...] LEFT | RIGHT [COUNT count]",
     "Takes elements from the first list that has any."},
    {"blmpop",
     -5,
     kWrite | kBlocking,
     kListGroup,
     {.count_at = 2},
     lmpop,
     "timeout numkeys key [key ...] LEFT | RIGHT [COUNT count]",
     "Like LMPOP, but waits for an element."},
    {"lmove", 5, kWrite | kGrows | kReturnsValue | kMovesData, kListGroup, kTwoKeys, lmove,
     "source destination LEFT | RIGHT LEFT | RIGHT", "Moves an element from one list to another."},
    {"blmove", 6, kWrite | kGrows | kBlocking | kMovesData, kListGroup, kTwoKeys, lmove,
     "source destination LEFT | RIGHT LEFT | RIGHT timeout", "Like LMOVE, but waits for an element."},
    {"rpoplpush", 3, kWrite | kGrows | kReturnsValue | kMovesData, kListGroup, kTwoKeys, rpoplpush,
     "source destination", "Moves the last element of one list to the front of another."},
    {"brpoplpush", 4, kWrite | kGrows | kBlocking | kMovesData, kListGroup, kTwoKeys, rpoplpush,
     "source destination timeout", "Like RPOPLPUSH, but waits for an element."},
    {"llen", 2, kRead | kFast, kListGroup, kOneKey, reply_with_size<List>, "key", "Counts the elements."},
    {"lrange", 4, kRead, kListGroup, kOneKey, range<false>, "key start stop", "Returns a range of elements."},
    {"ltrim", 4, kWrite, kListGroup, kOneKey, range<true>, "key start stop",
     "Keeps only a range of elements."},
    {"lindex", 3, kRead, kListGroup, kOneKey, at_index<false>, "key index",
     "Returns the element at an index."},
    {"lset", 4, kWrite | kGrows, kListGroup, kOneKey, at_index<true>, "key index element",
     "Replaces the element at an index."},
    {"linsert", 5, kWrite | kGrows, kListGroup, kOneKey, linsert, "key BEFORE | AFTER pivot element",
     "Adds an element next to another."},
    {"lrem", 4, kWrite, kListGroup, kOneKey, lrem, "key count element", "Removes elements by value."},
    {"lpos", -3, kRead, kListGroup, kOneKey, lpos, "key element [RANK rank] [COUNT count] [MAXLEN length]",
     "Returns the indexes of matching elements."},
};

}  // namespace

Family list_commands() { return kListCommands; }

}  // namespace quorate::commands
