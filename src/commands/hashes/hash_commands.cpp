#include "commands/counters.h"
#include "commands/families.h"
#include "commands/hashes/hash_key.h"
#include "commands/sampling.h"
#include "commands/scan.h"

namespace quorate::commands {
namespace {

template <bool kCountsAdded>
void hset(Call& call) {
  if (call.size() % 2 != 0) return call.fail_arity();
  Hash hash(call.db, call[1]);
  if (refuse_other_type(call, hash)) return;
  const auto added = static_cast<std::int64_t>(hash.set_all(call.args.subspan(2)));
  kCountsAdded ? call.reply.integer(added) : call.reply.ok();
}

void hsetnx(Call& call, Hash& hash) {
  call.reply.integer(!hash.find(call[2]) && hash.set({call[2], call[3]}));
}

void hget(Call& call, Hash& hash) { reply_value(call, hash.find(call[2])); }

void hmget(Call& call, Hash& hash) {
  call.reply.array(call.size() - 2);
  for (const std::string_view name : call.args.subspan(2)) reply_value(call, hash.find(name));
}

template <bool kNames, bool kValues>
void list_fields(Call& call, Hash& hash) {
  kNames&& kValues ? call.reply.map(hash.size()) : call.reply.array(hash.size());
  hash.for_each([&](const Field& field) {
    call.spend();
    if (kNames) call.reply.bulk(field.name);
    if (kValues) call.reply.bulk(field.value);
  });
}

void hdel(Call& call, Hash& hash) {
  call.reply.integer(
      std::ranges::count_if(call.args.subspan(2), [&](auto name) { return hash.erase(name); }));
}

void hlen(Call& call, Hash& hash) { call.reply.integer(static_cast<std::int64_t>(hash.size())); }

void hexists(Call& call, Hash& hash) { call.reply.integer(hash.find(call[2]).has_value()); }

void hstrlen(Call& call, Hash& hash) {
  call.reply.integer(std::ssize(hash.find(call[2]).value_or(Field{}).value));
}

Field counter(const Hash& hash, std::string_view name) { return hash.find(name).value_or(Field{name, "0"}); }

void hincrby(Call& call) {
  const auto increment = call.integer(3);
  if (!increment) return;
  Hash hash(call.db, call[1]);
  if (refuse_other_type(call, hash)) return;
  const Field old = counter(hash, call[2]);
  const auto sum = IntegerSum::of(call, old.value, *increment, "ERR hash value is not an integer");
  if (!sum) return;
  hash.set({call[2], sum->text(), old.deadline});
  call.reply.integer(sum->value());
}

void hincrbyfloat(Call& call) {
  const auto increment = parse_long_double(call[3]);
  if (!increment) return call.fail(kNotFloat);
  if (!std::isfinite(*increment)) return call.fail("ERR value is NaN or Infinity");
  Hash hash(call.db, call[1]);
  if (refuse_other_type(call, hash)) return;
  const Field old = counter(hash, call[2]);
  const auto sum = float_sum(call, old.value, *increment, "ERR hash value is not a float");
  if (!sum) return;
  hash.set({call[2], *sum, old.deadline});
  call.reply.bulk(*sum);
}

// A hash in the form that Sample draws from.
struct FieldSource {
  std::size_t size() const { return hash.size(); }
  std::pair<std::string_view, std::string_view> pick(Random& random) const {
    const Field field = hash.pick(random);
    return {field.name, field.value};
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    hash.for_each([&](const Field& field) { visit(field.name, field.value); });
  }

  const Hash& hash;
};

void random_field(Call& call, Hash& hash) {
  hash.exists() ? call.reply.bulk(hash.pick(call.random()).name) : call.reply.null();
}

void hrandfield(Call& call) {
  if (call.size() == 2) return on_hash<random_field>(call);
  const auto sample = Sample::parse(call, "withvalues");
  if (!sample) return;
  const Hash hash(call.db, call[1]);
  if (refuse_other_type(call, hash)) return;
  const bool paired = sample->with_values && call.reply.resp3();
  if (!sample->fits(call, FieldSource{hash})) return;
  call.reply.array(sample->taken_from(hash.size()) * (sample->with_values && !paired ? 2 : 1));
  sample->draw(call, FieldSource{hash}, [&](const auto& field) {
    if (paired) call.reply.array(2);
    call.reply.bulk(field.first);
    if (sample->with_values) call.reply.bulk(field.second);
  });
}

void hscan(Call& call) {
  std::optional<Scan> scan = Scan::start(call, 2);
  if (!scan) return;
  const Hash hash(call.db, call[1]);
  if (refuse_other_type(call, hash)) return;
  if (!hash.exists()) return scan->reply_empty();
  scan->run([&](std::uint64_t cursor) {
    return hash.scan(cursor, [&](const Field& field) { scan->add(field.name, field.value); });
  });
}

constexpr Group kHashGroup = Group::kHash;
constexpr Flags kStores = kWrite | kGrows | kFast;

constexpr Command kHashCommands[] = {
    {"hset", -4, kStores, kHashGroup, kOneKey, hset<true>, "key field value [field value ...]",
     "Sets fields, and counts the new ones."},
    {"hmset", -4, kStores, kHashGroup, kOneKey, hset<false>, "key field value [field value ...]",
     "Sets fields."},
    {"hsetnx", 4, kStores, kHashGroup, kOneKey, on_hash<hsetnx>, "key field value",
     "Sets a field if it is absent."},
    {"hget", 3, kRead | kFast, kHashGroup, kOneKey, on_hash<hget>, "key field", "Returns a field's value."},
    {"hmget", -3, kRead | kFast, kHashGroup, kOneKey, on_hash<hmget>, "key field [field ...]",
     "Returns the values of several fields."},
    {"hgetall", 2, kRead | kReturnsPairs, kHashGroup, kOneKey, on_hash<list_fields<true, true>>, "key",
     "Returns every field with its value."},
    {"hkeys", 2, kRead, kHashGroup, kOneKey, on_hash<list_fields<true, false>>, "key",
     "Returns the name of every field."},
    {"hvals", 2, kRead, kHashGroup, kOneKey, on_hash<list_fields<false, true>>, "key",
     "Returns the value of every field."},
    {"hdel", -3, kWrite | kFast, kHashGroup, kOneKey, on_hash<hdel>, "key field [field ...]",
     "Deletes fields."},
    {"hlen", 2, kRead | kFast, kHashGroup, kOneKey, on_hash<hlen>, "key", "Counts the fields."},
    {"hexists", 3, kRead | kFast, kHashGroup, kOneKey, on_hash<hexists>, "key field",
     "Tells whether a field exists."},
    {"hstrlen", 3, kRead | kFast, kHashGroup, kOneKey, on_hash<hstrlen>, "key field",
     "Returns the length of a field's value."},
    {"hincrby", 4, kStores, kHashGroup, kOneKey, hincrby, "key field increment",
     "Adds to a counter in a field."},
    {"hincrbyfloat", 4, kStores, kHashGroup, kOneKey, hincrbyfloat, "key field increment",
     "Adds to a decimal number in a field."},
    {"hrandfield", -2, kRead | kReturnsPairs, kHashGroup, kOneKey, hrandfield, "key [count [WITHVALUES]]",
     "Returns fields at random."},
    {"hscan", -3, kRead, kHashGroup, kOneKey, hscan, "key cursor [MATCH pattern] [COUNT count] [NOVALUES]",
     "Lists the fields, a few at a time."},
};

}  // namespace

Family hash_commands() { return kHashCommands; }

}  // namespace quorate::commands
