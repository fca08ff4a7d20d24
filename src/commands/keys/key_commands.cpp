#include <fmt/core.h>

#include <algorithm>

#include "commands/deadlines.h"
#include "commands/executor.h"
#include "commands/expectation.h"
#include "commands/families.h"
#include "commands/keys/sort.h"
#include "commands/scan.h"
#include "commands/session.h"
#include "keyspace/dump.h"
#include "keyspace/rdb_values.h"
#include "keyspace/slot_size.h"
#include "rdb/payload.h"
#include "resp/refusals.h"

namespace quorate::commands {
namespace {

using keyspace::Item;

constexpr std::string_view kNoSuchDatabase = "ERR DB index is out of range";
constexpr std::string_view kSameObject = "ERR source and destination objects are the same";

void del(Call& call) {
  call.reply.integer(
      std::ranges::count_if(call.args.subspan(1), [&](auto key) { return call.db.erase(key); }));
}

void exists(Call& call) {
  call.reply.integer(
      std::ranges::count_if(call.args.subspan(1), [&](auto key) { return call.db.find(key); }));
}

void type(Call& call) {
  const Item* item = call.db.find(call[1]);
  call.reply.simple(item == nullptr ? "none" : type_name(item->type()));
}

void expire_at(Call& call, UnixMillis deadline) {
  deadline <= call.now_ms ? void(call.db.erase(call[1])) : call.db.set_deadline(call[1], deadline);
}

template <TimeForm kForm>
void expire(Call& call) {
  const auto condition = ExpireCondition::read(call, call.size());
  const auto deadline = condition ? read_deadline(call, 2, kForm, INT64_MIN) : std::nullopt;
  if (!deadline) return;
  const Item* item = call.db.find(call[1]);
  if (item == nullptr || !condition->allows(item->deadline(), *deadline)) return call.reply.integer(0);
  expire_at(call, *deadline);
  call.reply.integer(1);
}

template <TimeForm kForm>
void ttl(Call& call) {
  const Item* item = call.db.find(call[1]);
  call.reply.integer(item == nullptr ? -2 : show_deadline(call, item->deadline(), kForm));
}

void persist(Call& call) {
  const Item* item = call.db.find(call[1]);
  const bool expiring = item != nullptr && item->deadline() != kNoDeadline;
  if (expiring) call.db.set_deadline(call[1], kNoDeadline);
  call.reply.integer(expiring);
}

void rename(Call& call) {
  if (call.db.find(call[1]) == nullptr) return call.fail(kNoSuchKey);
  if (call[1] != call[2]) call.db.rename(call[1], call[2]);
  call.reply.ok();
}

void renamenx(Call& call) {
  if (call.db.find(call[1]) == nullptr) return call.fail(kNoSuchKey);
  const bool vacant = call.db.find(call[2]) == nullptr;
  if (vacant) call.db.rename(call[1], call[2]);
  call.reply.integer(vacant);
}

// A cluster has only database 0.
bool read_database(const Call& call, std::size_t index) {
  const auto number = call.integer_between(index, INT32_MIN, INT32_MAX);
  if (number && *number != 0) call.fail(kNoSuchDatabase);
  return number == 0;
}

void copy(Call& call) {
  bool replace = false;
  for (std::size_t i = 3; i < call.size(); ++i) {
    if (call.is(i, "replace")) {
      replace = true;
    } else if (!call.is(i, "db") || ++i == call.size()) {
      return call.fail(kSyntaxError);
    } else if (!read_database(call, i)) {
      return;
    }
  }
  if (call[1] == call[2]) return call.fail(kSameObject);
  const bool allowed = call.db.find(call[1]) != nullptr && (replace || call.db.find(call[2]) == nullptr);
  if (const keyspace::Item* const source = call.db.find(call[1]); allowed && source->boxed())
    call.require_room(source->object().bytes() / 2);  // The stream carries none of it.
  if (allowed) call.db.copy(call[1], call[2]);
  call.reply.integer(allowed);
}

void move(Call& call) {
  if (read_database(call, 2)) call.fail(kSameObject);
}

void dump(Call& call) {
  const Item* item = call.db.find(call[1]);
  if (item == nullptr) return call.reply.null();
  call.reply.bulk(keyspace::dump(*item, Allowance(call.executor.options().room_for_request),
                                 call.db.hides_fields_due_before(), [&] { call.check_time(); }));
}

void rdbdump(Call& call) try {
  const auto version =
      call.integer_between(2, rdb::kRedis70, UINT16_MAX, "ERR The RDB version must be 10 or more");
  if (!version) return;
  rdb::Dialect dialect{static_cast<unsigned>(*version), rdb::Listpacks::kUnknown};
  if (call.size() > 3) {
    if (call.size() > 4 || !(call.is(3, "old") || call.is(3, "new"))) return call.fail(kSyntaxError);
    dialect.listpacks = call.is(3, "old") ? rdb::Listpacks::kOld : rdb::Listpacks::kNew;
  }
  if (call.db.find(call[1]) == nullptr) return call.reply.null();
  call.reply.bulk(rdb::write_payload(keyspace::export_value(call.db, call[1], call.allowance()), dialect));
} catch (const rdb::Unsupported& error) {
  call.fail(std::string("ERR The value ") + error.what());
}

// IDLETIME and FREQ are checked and ignored.
bool read_restore_options(const Call& call, bool& replace, bool& absolute) {
  std::string_view hint;
  for (std::size_t i = 4; i < call.size(); ++i) {
    const bool has_value = i + 1 < call.size();
    if (call.is(i, "replace")) {
      replace = true;
    } else if (call.is(i, "absttl")) {
      absolute = true;
    } else if (has_value && hint != "freq" && call.is(i, "idletime")) {
      hint = "idletime";
      if (!call.integer(++i) || !call.non_negative(i, "ERR Invalid IDLETIME value, must be >= 0"))
        return false;
    } else if (has_value && hint != "idletime" && call.is(i, "freq")) {
      hint = "freq";
      if (!call.integer(++i) ||
          !call.integer_between(i, 0, 255, "ERR Invalid FREQ value, must be >= 0 and <= 255"))
        return false;
    } else {
      return call.fail(kSyntaxError), false;
    }
  }
  return true;
}

bool restore_payload(Call& call, std::string_view payload) try {
  if (keyspace::is_dump(payload)) {
    if (!keyspace::restore(call.db, call[1], payload)) throw rdb::Malformed();
  } else if (rdb::version_of(payload)) {
    keyspace::import_value(call.db, call[1], rdb::read_payload(payload, call.allowance()));
  } else {
    return call.fail("ERR DUMP payload version or checksum are wrong"), false;
  }
  return true;
} catch (const rdb::Malformed&) {
  return call.fail("ERR Bad data format"), false;
} catch (const rdb::Unsupported& error) {
  return call.fail(std::string("ERR The value ") + error.what()), false;
}

void restore(Call& call) {
  bool replace = false, absolute = false;
  if (!read_restore_options(call, replace, absolute)) return;
  if (!replace && call.db.find(call[1]) != nullptr)
    return call.fail("BUSYKEY Target key name already exists.");
  if (!call.integer(2) || !call.non_negative(2, "ERR Invalid TTL value, must be >= 0")) return;
  const auto deadline =
      read_deadline(call, 2, absolute || call[2] == "0" ? TimeForm::kUnixMillis : TimeForm::kMillis, 0);
  if (!deadline) return;
  if (!restore_payload(call, call[3])) return;
  if (*deadline != kNoDeadline) expire_at(call, *deadline);
  call.reply.ok();
}

void refine_scan(Executor& /*executor*/, const Session& session, Args args, Need& need) {
  if (session.gateway) need.slot = slot_to_scan(args);
}

void scan(Call& call) {
  const std::unique_ptr<Listing> listing = std::move(call.session.listing);
  if (std::optional<Scan> scan = Scan::start(call, 1)) scan->run_on_keys(listing.get());
}

void keys(Call& call) {
  const std::unique_ptr<Listing> listing = std::move(call.session.listing);
  if (is_costly_glob(call[1])) return call.fail(kCostlyGlob);
  const std::size_t mark = call.reply.mark();
  std::size_t count = 0;
  std::vector<const Item*> expired;
  const keyspace::Keyspace::Visit visit = [&](const Item& item) {
    call.spend();
    if (call[1] != "*" && !glob_match(call[1], item.key())) return;
    if (call.db.is_due(item)) return expired.push_back(&item);
    call.reply.bulk(item.key());
    ++count;
  };
  const std::optional<Slot> slot = slot_of_pattern(call[1]);
  const std::optional<SlotSet> slots = listing ? listing->slots : slots_to_cover(call, slot);
  if (!slots) return;
  if (listing && !(*slots - call.db.served()).empty())
    return call.fail(text_of(resp::Reason::kScanElsewhere));
  slots->for_each([&](Slot each) {
    for (std::uint64_t cursor = 0; call.db.count(each) != 0 && !call.reply.overflowed();) {
      cursor = call.db.scan_slot(each, cursor, visit);
      if (cursor == 0) break;
    }
  });
  for (const Item* item : expired) call.db.expire(*item);
  call.reply.array_at(mark, count);
}

void refine_keys(Executor& /*executor*/, const Session& session, Args args, Need& need) {
  if (session.gateway) need.slot = slot_of_pattern(args[1]);
}

void randomkey(Call& call) {
  if (!slots_to_cover(call)) return;
  const Item* item = call.db.random_item();
  item == nullptr ? call.reply.null() : call.reply.bulk(item->key());
}

void dbsize(Call& call) {
  const std::optional<SlotSet> slots = slots_to_cover(call);
  if (!slots) return;
  std::size_t count = 0;
  slots->for_each([&](Slot slot) { count += call.db.count(slot); });
  call.reply.integer(static_cast<std::int64_t>(count));
}

void flush(Call& call) {
  if (call.size() > 2 || (call.size() == 2 && !call.is(1, "sync") && !call.is(1, "async"))) {
    return call.fail(kSyntaxError);
  }
  const std::optional<SlotSet> slots = slots_to_cover(call);
  if (!slots) return;
  call.db.flush(*slots);
  Host& host = call.executor.host();
  host.record(call.session, Host::Deed::kFlush,
              fmt::format("ran {} on shard {}", call.command.name, host.shard().value));
  call.reply.ok();
}

std::string_view encoding_of(const Item& item) {
  constexpr std::size_t kLongestEmbedded = 44;
  if (item.boxed()) return item.object().encoding();
  if (item.type() == keyspace::Type::kHash) return "listpack";
  if (parse_integer(item.payload())) return "int";
  return item.payload().size() <= kLongestEmbedded ? "embstr" : "raw";
}

void object_encoding(Call& call) {
  const Item* item = call.db.find(call[2]);
  item == nullptr ? call.reply.null() : call.reply.bulk(encoding_of(*item));
}

void object_refcount(Call& call) {
  call.db.find(call[2]) == nullptr ? call.reply.null() : call.reply.integer(1);
}

void object_untracked(Call& call) {
  if (call.db.find(call[2]) == nullptr) return call.reply.null();
  call.fail("ERR the use of keys is not tracked; see quorate hotkeys");
}

void memory_usage(Call& call) {
  for (std::size_t i = 3; i < call.size(); ++i) {
    if (!call.is(i, "samples") || ++i == call.size()) return call.fail(kSyntaxError);
    const auto samples = call.integer(i);
    if (!samples) return;
    if (*samples < 0) return call.fail(kSyntaxError);
  }
  const Item* item = call.db.find(call[2]);
  if (item == nullptr) return call.reply.null();
  call.reply.integer(static_cast<std::int64_t>(keyspace::estimate_bytes(*item)));
}

using enum TimeForm;
constexpr Group kKeyGroup = Group::kGeneric;
constexpr Keys kSecondKey{2, 2};

constexpr Command kKeyCommands[] = {
    {"del", -2, kWrite, kKeyGroup, kAllKeys, del, "key [key ...]",
     "Deletes keys. Large values are freed in the background."},
    {"unlink", -2, kWrite | kFast, kKeyGroup, kAllKeys, del, "key [key ...]", "The same as DEL."},
    {"exists", -2, kRead | kFast, kKeyGroup, kAllKeys, exists, "key [key ...]",
     "Counts the keys that exist."},
    {"touch", -2, kRead | kFast, kKeyGroup, kAllKeys, exists, "key [key ...]", "The same as EXISTS."},
    {"type", 2, kRead | kFast, kKeyGroup, kOneKey, type, "key", "Returns the type of a key's value."},
    {"expire", -3, kWrite | kMayGrow | kFast, kKeyGroup, kOneKey, expire<kSeconds>,
     "key seconds [NX | XX | GT | LT]", "Makes a key expire after some seconds."},
    {"pexpire", -3, kWrite | kMayGrow | kFast, kKeyGroup, kOneKey, expire<kMillis>,
     "key ms [NX | XX | GT | LT]", "Makes a key expire after some milliseconds."},
    {"expireat", -3, kWrite | kMayGrow | kFast, kKeyGroup, kOneKey, expire<kUnixSeconds>,
     "key seconds [NX | XX | GT | LT]", "Makes a key expire at a Unix time in seconds."},
    {"pexpireat", -3, kWrite | kMayGrow | kFast, kKeyGroup, kOneKey, expire<kUnixMillis>,
     "key ms [NX | XX | GT | LT]", "Makes a key expire at a Unix time in milliseconds."},
    {"ttl", 2, kRead | kFast, kKeyGroup, kOneKey, ttl<kSeconds>, "key",
     "Returns the seconds that a key has left."},
    {"pttl", 2, kRead | kFast, kKeyGroup, kOneKey, ttl<kMillis>, "key",
     "Returns the milliseconds that a key has left."},
    {"expiretime", 2, kRead | kFast, kKeyGroup, kOneKey, ttl<kUnixSeconds>, "key",
     "Returns a key's deadline in Unix seconds."},
    {"pexpiretime", 2, kRead | kFast, kKeyGroup, kOneKey, ttl<kUnixMillis>, "key",
     "Returns a key's deadline in Unix milliseconds."},
    {"persist", 2, kWrite | kFast, kKeyGroup, kOneKey, persist, "key", "Removes a key's deadline."},
    {"rename", 3, kWrite | kMayGrow | kMovesData, kKeyGroup, kTwoKeys, rename, "key newkey",
     "Renames a key, replacing any other."},
    {"renamenx", 3, kWrite | kMayGrow | kFast | kMovesData, kKeyGroup, kTwoKeys, renamenx, "key newkey",
     "Renames a key if the new name is free."},
    {"copy", -3, kWrite | kGrows, kKeyGroup, kTwoKeys, copy, "source destination [DB 0] [REPLACE]",
     "Copies a key."},
    {"move", 3, kWrite | kFast, kKeyGroup, kOneKey, move, "key db",
     "Always fails, as there is one database."},
    {"dump", 2, kRead, kKeyGroup, kOneKey, dump, "key",
     "Returns a value in a form that only Quorate's RESTORE reads."},
    {"rdbdump", -3, kRead, kKeyGroup, kOneKey, rdbdump, "key rdb-version [OLD | NEW]",
     "Returns a value in a form that Redis's or Valkey's RESTORE reads."},
    {"restore", -4, kWrite | kGrows | kDangerous | kUndoable, kKeyGroup, kOneKey, restore,
     "key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ count]",
     "Creates a key from what DUMP returned here, in Redis or in Valkey."},
    {"sort",
     -2,
     kWrite | kGrows | kDangerous | kUndoable | kReadsOtherKeys | kSorts,
     kKeyGroup,
     {1, 1, 1, 0, sort_destination},
     sort,
     "key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA] [STORE destination]",
     "Sorts a list, set or sorted set."},
    {"sort_ro", -2, kRead | kDangerous | kReadsOtherKeys | kSorts, kKeyGroup, kOneKey, sort,
     "key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA]", "SORT without STORE."},
    {"scan", -2, kRead | kListsKeys | kPaged, kKeyGroup, kNoKeys, scan,
     "cursor [MATCH pattern] [COUNT count] [TYPE type]",
     "Lists the keys of this node's present and former slots, a few at a time.", refine_scan},
    {"keys", 2, kRead | kDangerous | kListsKeys, kKeyGroup, kNoKeys, keys, "pattern",
     "Lists all matching keys of this node's shard.", refine_keys},
    {"randomkey", 1, kRead, kKeyGroup, kNoKeys, randomkey, "", "Returns one of this shard's keys at random."},
    {"dbsize", 1, kRead | kFast | kOnReplicas | kDuringRestore | kForEveryShard, kKeyGroup, kNoKeys, dbsize,
     "", "Counts this shard's keys."},
    {"flushall", -1, kWrite | kDangerous | kFlushes | kForEveryShard, kKeyGroup, kNoKeys, flush,
     "[ASYNC | SYNC]", "Deletes all of this shard's keys."},
    {"flushdb", -1, kWrite | kDangerous | kFlushes | kForEveryShard, kKeyGroup, kNoKeys, flush,
     "[ASYNC | SYNC]", "The same as FLUSHALL."},
    {"object|encoding", 3, kRead, kKeyGroup, kSecondKey, object_encoding, "key",
     "Names the Redis encoding nearest to a value's."},
    {"object|refcount", 3, kRead, kKeyGroup, kSecondKey, object_refcount, "key",
     "Returns 1, as values are not shared."},
    {"object|idletime", 3, kRead, kKeyGroup, kSecondKey, object_untracked, "key",
     "Fails, as use is not tracked."},
    {"object|freq", 3, kRead, kKeyGroup, kSecondKey, object_untracked, "key",
     "Fails, as use is not tracked."},
    {"memory|usage", -3, kRead, Group::kServer, kSecondKey, memory_usage, "key [SAMPLES count]",
     "Estimates the bytes that a key takes."},
};

}  // namespace

Family key_commands() { return kKeyCommands; }

}  // namespace quorate::commands
