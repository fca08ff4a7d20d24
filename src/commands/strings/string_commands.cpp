#include "commands/counters.h"
#include "commands/deadlines.h"
#include "commands/families.h"
#include "commands/strings/lcs.h"
#include "commands/strings/string_key.h"

namespace quorate::commands {
namespace {

using enum WriteOptions::Option;

void get(Call& call) {
  const StringKey key(call, 1);
  if (!key.refuse_other_type()) key.reply_value();
}

void write_value(const Call& call, StringKey& key, std::string_view value, const WriteOptions& options,
                 UnixMillis deadline) {
  if (options.is_past(call, deadline)) return key.erase();
  key.set(value, options.has(kKeepTtl) ? key.deadline() : deadline);
}

void set_with(Call& call, std::string_view value, const WriteOptions& options) {
  const auto deadline = options.deadline(call);
  if (!deadline) return;
  StringKey key(call, 1);
  if (options.has(kGet | kIfEqual) && key.refuse_other_type()) return;
  const bool allowed = key.exists()
                           ? !options.has(kNx) && (!options.has(kIfEqual) || key.value() == options.expected)
                           : !options.has(kXx | kIfEqual);
  if (options.has(kGet)) {
    key.reply_value();
    if (call.reply_is_too_long()) return;
  } else {
    allowed ? call.reply.ok() : call.reply.null();
  }
  if (allowed) write_value(call, key, value, options, *deadline);
}

void set(Call& call) {
  const auto options = WriteOptions::read(call, 3, call.size(), kNx | kXx | kIfEqual | kGet | kKeepTtl);
  if (options) set_with(call, call[2], *options);
}

template <TimeForm kForm>
void setex(Call& call) {
  set_with(call, call[3], {.given = kTime, .form = kForm, .time_index = 2});
}

void getset(Call& call) { set_with(call, call[2], {.given = kGet}); }

void setnx(Call& call) {
  StringKey key(call, 1);
  call.reply.integer(!key.exists());
  if (!key.exists()) key.set(call[2], kNoDeadline);
}

void getdel(Call& call) {
  StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  key.reply_value();
  if (!call.reply_is_too_long()) key.erase();
}

void getex(Call& call) {
  const auto options = WriteOptions::read(call, 2, call.size(), kPersist);
  const auto deadline = options ? options->deadline(call) : std::nullopt;
  if (!deadline) return;
  StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  key.reply_value();
  if (!key.exists() || options->given == 0 || *deadline == key.deadline() || call.reply_is_too_long()) return;
  options->is_past(call, *deadline) ? key.erase() : call.db.set_deadline(call[1], *deadline);
}

void delifeq(Call& call) {
  StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  const bool equal = key.exists() && key.value() == call[2];
  if (equal) key.erase();
  call.reply.integer(equal);
}

void mget(Call& call) {
  call.reply.array(call.size() - 1);
  for (const std::string_view name : call.args.subspan(1)) {
    const keyspace::Item* item = call.db.find(name);
    item != nullptr && item->type() == keyspace::Type::kString ? call.reply.bulk(string_value(*item))
                                                               : call.reply.null();
  }
}

// Sets all the pairs from `first` up to `end`, or none if one fails the options' condition.
bool set_pairs(Call& call, std::size_t first, std::size_t end, const WriteOptions& options,
               UnixMillis deadline = kNoDeadline) {
  for (std::size_t i = first; i < end && options.has(kNx | kXx); i += 2) {
    if (options.has(StringKey(call, i).exists() ? kNx : kXx)) return false;
  }
  for (std::size_t i = first; i < end; i += 2) {
    StringKey key(call, i);
    write_value(call, key, call[i + 1], options, deadline);
  }
  return true;
}

void mset(Call& call) {
  if (call.size() % 2 == 0) return call.fail_arity();
  set_pairs(call, 1, call.size(), {});
  call.reply.ok();
}

void msetnx(Call& call) {
  if (call.size() % 2 == 0) return call.fail_arity();
  call.reply.integer(set_pairs(call, 1, call.size(), {.given = kNx}));
}

void msetex_keys(Args args, std::vector<int>& indexes) {
  const std::int64_t count = parse_integer(args[1]).value_or(0);
  if (count > std::ssize(args) / 2 - 1) return;
  for (int pair = 1; pair <= count; ++pair) indexes.push_back(2 * pair);
}

void msetex(Call& call) {
  const auto count = call.integer_between(1, 1, INT32_MAX, "ERR invalid numkeys value or out of range");
  if (!count) return;
  const std::size_t end = 2 + 2 * *count;
  if (end > call.size()) return call.fail(kSyntaxError);
  const auto options = WriteOptions::read(call, end, call.size(), kNx | kXx | kKeepTtl);
  const auto deadline = options ? options->deadline(call) : std::nullopt;
  if (deadline) call.reply.integer(set_pairs(call, 2, end, *options, *deadline));
}

void add_integer(Call& call, std::int64_t increment) {
  StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  const auto sum = IntegerSum::of(call, key.value("0"), increment, kNotInteger);
  if (!sum) return;
  key.set(sum->text(), key.deadline());
  call.reply.integer(sum->value());
}

void incr(Call& call) { add_integer(call, 1); }
void decr(Call& call) { add_integer(call, -1); }

void incrby(Call& call) {
  if (const auto increment = call.integer(2)) add_integer(call, *increment);
}

void decrby(Call& call) {
  const auto decrement = call.integer(2);
  if (decrement == INT64_MIN) return call.fail("ERR decrement would overflow");
  if (decrement) add_integer(call, -*decrement);
}

void incrbyfloat(Call& call) {
  StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  const auto increment = parse_long_double(call[2]);
  if (!increment) return call.fail(kNotFloat);
  const auto sum = float_sum(call, key.value("0"), *increment, kNotFloat);
  if (!sum) return;
  key.set(*sum, key.deadline());
  call.reply.bulk(*sum);
}

void write_range(Call& call, StringKey& key, std::size_t offset, std::string_view bytes) {
  if (offset + bytes.size() > keyspace::kMaxStringSize) {
    return call.fail("ERR string exceeds maximum allowed size (proto-max-bulk-len)");
  }
  key.require_room_through(offset + bytes.size());
  key.write(offset, bytes);
  call.reply.integer(std::ssize(key.value()));
}

void append(Call& call) {
  StringKey key(call, 1);
  if (!key.refuse_other_type()) write_range(call, key, key.value().size(), call[2]);
}

void setrange(Call& call) {
  const auto offset = call.integer(2);
  if (!offset) return;
  if (*offset < 0) return call.fail("ERR offset is out of range");
  StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  call[3].empty() ? call.reply.integer(std::ssize(key.value())) : write_range(call, key, *offset, call[3]);
}

void getrange(Call& call) {
  const auto first = call.integer(2);
  const auto last = first ? call.integer(3) : std::nullopt;
  if (!last) return;
  const StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  if (*first < 0 && *first > *last) return call.reply.bulk("");
  const auto [offset, count] = clamp_range(*first, *last, key.value().size());
  call.reply.bulk(key.value().substr(offset, count));
}

void length(Call& call) {
  const StringKey key(call, 1);
  if (!key.refuse_other_type()) call.reply.integer(std::ssize(key.value()));
}

constexpr Group kStringGroup = Group::kString;
constexpr Flags kStores = kWrite | kGrows;
constexpr Keys kPairs{1, -1, 2};

constexpr Command kStringCommands[] = {
    {"get", 2, kRead | kFast, kStringGroup, kOneKey, get, "key", "Returns a string."},
    {"set", -3, kStores | kReturnsValue, kStringGroup, kOneKey, set,
     "key value [NX | XX | IFEQ value] [GET] [EX seconds | PX ms | EXAT seconds | PXAT ms | KEEPTTL]",
     "Stores a string in place of any value."},
    {"setex", 4, kStores, kStringGroup, kOneKey, setex<TimeForm::kSeconds>, "key seconds value",
     "Stores a string that lasts some seconds."},
    {"psetex", 4, kStores, kStringGroup, kOneKey, setex<TimeForm::kMillis>, "key ms value",
     "Stores a string that lasts some milliseconds."},
    {"setnx", 3, kStores | kFast, kStringGroup, kOneKey, setnx, "key value",
     "Stores a string if the key is absent."},
    {"getset", 3, kStores | kFast | kReturnsValue, kStringGroup, kOneKey, getset, "key value",
     "Stores a string and returns the old one."},
    {"getdel", 2, kWrite | kFast | kReturnsValue, kStringGroup, kOneKey, getdel, "key",
     "Returns a string and deletes it."},
    {"getex", -2, kWrite | kMayGrow | kFast | kReturnsValue, kStringGroup, kOneKey, getex,
     "key [EX seconds | PX ms | EXAT seconds | PXAT ms | PERSIST]",
     "Returns a string and changes its expiry."},
    {"delifeq", 3, kWrite | kFast, kStringGroup, kOneKey, delifeq, "key value",
     "Deletes a string if it has this value."},
    {"mget", -2, kRead | kFast, kStringGroup, kAllKeys, mget, "key [key ...]", "Returns several strings."},
    {"mset", -3, kStores | kRepeatsKeys, kStringGroup, kPairs, mset, "key value [key value ...]",
     "Stores several strings at once."},
    {"msetnx", -3, kStores | kRepeatsKeys, kStringGroup, kPairs, msetnx, "key value [key value ...]",
     "Stores several strings if all the keys are absent."},
    {"msetex",
     -4,
     kStores | kRepeatsKeys,
     kStringGroup,
     {.find = msetex_keys},
     msetex,
     "numkeys key value [key value ...] [NX | XX] [EX seconds | PX ms | EXAT seconds | PXAT ms | KEEPTTL]",
     "Stores several strings with one expiry."},
    {"incr", 2, kStores | kFast, kStringGroup, kOneKey, incr, "key", "Adds one to a counter."},
    {"decr", 2, kStores | kFast, kStringGroup, kOneKey, decr, "key", "Takes one from a counter."},
    {"incrby", 3, kStores | kFast, kStringGroup, kOneKey, incrby, "key increment", "Adds to a counter."},
    {"decrby", 3, kStores | kFast, kStringGroup, kOneKey, decrby, "key decrement", "Takes from a counter."},
    {"incrbyfloat", 3, kStores | kFast, kStringGroup, kOneKey, incrbyfloat, "key increment",
     "Adds to a decimal number."},
    {"append", 3, kStores | kFast, kStringGroup, kOneKey, append, "key value",
     "Adds bytes to the end of a string."},
    {"setrange", 4, kStores, kStringGroup, kOneKey, setrange, "key offset value",
     "Overwrites part of a string."},
    {"getrange", 4, kRead, kStringGroup, kOneKey, getrange, "key start end", "Returns part of a string."},
    {"substr", 4, kRead, kStringGroup, kOneKey, getrange, "key start end", "An older name for GETRANGE."},
    {"strlen", 2, kRead | kFast, kStringGroup, kOneKey, length, "key", "Returns a string's length."},
    {"lcs", -3, kRead, kStringGroup, kTwoKeys, lcs,
     "key1 key2 [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]",
     "Finds the longest common subsequence of two strings."},
};

}  // namespace

Family string_commands() { return kStringCommands; }

}  // namespace quorate::commands
