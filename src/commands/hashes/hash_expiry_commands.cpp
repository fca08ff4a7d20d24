// The hash commands that end in "FIELDS numfields ...", most of which deal with the deadlines of fields.
#include "commands/deadlines.h"
#include "commands/families.h"
#include "commands/hashes/hash_key.h"

namespace quorate::commands {
namespace {

using enum WriteOptions::Option;

constexpr std::string_view kBadFieldCount =
    "ERR numfields should be greater than 0 and match the provided number of fields";

// The replies for one field.
constexpr int kNoSuchField = -2;
constexpr int kPermanent = -1;
constexpr int kRefused = 0;
constexpr int kChanged = 1;
constexpr int kDeleted = 2;

// The index of the word FIELDS, from `first` on, or the count of arguments.
std::size_t find_keyword(const Call& call, std::size_t first) {
  while (first + 1 < call.size() && !call.is(first, "fields")) ++first;
  return first + 1 < call.size() ? first : call.size();
}

// What follows the keyword and the count, `width` arguments to a field. Empty after replying with an error.
Args read_fields(const Call& call, std::size_t keyword, std::size_t width = 1,
                 std::string_view error = kBadFieldCount) {
  if (keyword < call.size()) {
    const auto count = call.integer(keyword + 1);
    if (!count) return {};
    const Args fields = call.args.subspan(keyword + 2);
    if (*count > 0 && *count <= std::ssize(fields) && *count * width == fields.size()) return fields;
  }
  call.fail(error);
  return {};
}

// Replies with what `answer` returns for each name.
template <typename Answer>
void answer_each(Call& call, Args names, Answer answer) {
  if (names.empty()) return;
  Hash hash(call.db, call[1]);
  if (refuse_other_type(call, hash)) return;
  call.reply.array(names.size());
  for (const std::string_view name : names) {
    const std::optional<Field> field = hash.find(name);
    call.reply.integer(field ? answer(hash, name, field->deadline) : kNoSuchField);
  }
}

template <TimeForm kForm>
void hexpire(Call& call) {
  const std::size_t keyword = find_keyword(call, 3);
  const auto condition = ExpireCondition::read(call, keyword < call.size() ? keyword : 3);
  const Args names = condition ? read_fields(call, keyword) : Args();
  const auto deadline = names.empty() ? std::nullopt : read_deadline(call, 2, kForm, 0);
  if (!deadline) return;
  answer_each(call, names, [&](Hash& hash, std::string_view name, UnixMillis current) {
    if (!condition->allows(current, *deadline)) return kRefused;
    if (*deadline <= call.now_ms) return hash.erase(name), kDeleted;
    hash.set_deadline(name, *deadline);
    return kChanged;
  });
}

template <TimeForm kForm>
void httl(Call& call) {
  answer_each(call, read_fields(call, 2, 1, kSyntaxError), [&](Hash&, std::string_view, UnixMillis deadline) {
    return show_deadline(call, deadline, kForm);
  });
}

void hpersist(Call& call) {
  answer_each(call, read_fields(call, 2), [](Hash& hash, std::string_view name, UnixMillis deadline) {
    if (deadline == kNoDeadline) return kPermanent;
    hash.set_deadline(name, kNoDeadline);
    return kChanged;
  });
}

void hgetdel(Call& call) {
  const Args names = read_fields(call, 2);
  if (names.empty()) return;
  Hash hash(call.db, call[1]);
  if (refuse_other_type(call, hash)) return;
  call.reply.array(names.size());
  for (const std::string_view name : names) {
    reply_value(call, hash.find(name));
    hash.erase(name);
  }
}

// Reads "key [options] FIELDS numfields ..." and, if all is well, calls run(hash, fields, options, deadline).
template <typename Run>
void with_options(Call& call, unsigned allowed, std::size_t width, Run run) {
  const std::size_t keyword = find_keyword(call, 2);
  const auto options = WriteOptions::read(call, 2, keyword < call.size() ? keyword : 2, allowed);
  const Args fields = options ? read_fields(call, keyword, width) : Args();
  if (fields.empty()) return;
  Hash hash(call.db, call[1]);
  if (refuse_other_type(call, hash)) return;
  if (options->has(hash.exists() ? kNx : kXx)) return call.reply.integer(kRefused);
  if (const auto deadline = options->deadline(call, 0)) run(hash, fields, *options, *deadline);
}

void hgetex(Call& call) {
  with_options(
      call, kPersist, 1, [&](Hash& hash, Args names, const WriteOptions& options, UnixMillis deadline) {
        call.reply.array(names.size());
        for (const std::string_view name : names) {
          const std::optional<Field> field = hash.find(name);
          reply_value(call, field);
          if (!field || options.given == 0 || field->deadline == deadline) continue;
          options.is_past(call, deadline) ? void(hash.erase(name)) : hash.set_deadline(name, deadline);
        }
      });
}

void hsetex(Call& call) {
  constexpr unsigned kAllowed = kNx | kXx | kFieldNx | kFieldXx | kKeepTtl;
  with_options(
      call, kAllowed, 2, [&](Hash& hash, Args pairs, const WriteOptions& options, UnixMillis deadline) {
        bool allowed = true;
        for (std::size_t i = 0; i < pairs.size() && allowed && options.has(kFieldNx | kFieldXx); i += 2) {
          allowed = !options.has(hash.find(pairs[i]) ? kFieldNx : kFieldXx);
        }
        call.reply.integer(allowed);
        for (std::size_t i = 0; i < pairs.size() && allowed; i += 2) {
          if (options.has(kKeepTtl)) deadline = hash.find(pairs[i]).value_or(Field{}).deadline;
          options.is_past(call, deadline) ? hash.erase(pairs[i])
                                          : hash.set({pairs[i], pairs[i + 1], deadline});
        }
      });
}

using enum TimeForm;
constexpr Group kHashExpiryGroup = Group::kHash;
constexpr Flags kChanges = kWrite | kFast;
constexpr Flags kReads = kRead | kFast;
constexpr std::string_view kFieldsUsage = "key FIELDS numfields field [field ...]";
constexpr std::string_view kSecondsUsage =
    "key seconds [NX | XX | GT | LT] FIELDS numfields field [field ...]";
constexpr std::string_view kMillisUsage = "key ms [NX | XX | GT | LT] FIELDS numfields field [field ...]";

constexpr Command kHashExpiryCommands[] = {
    {"hexpire", -6, kChanges | kMayGrow, kHashExpiryGroup, kOneKey, hexpire<kSeconds>, kSecondsUsage,
     "Makes fields expire after some seconds."},
    {"hpexpire", -6, kChanges | kMayGrow, kHashExpiryGroup, kOneKey, hexpire<kMillis>, kMillisUsage,
     "Makes fields expire after some milliseconds."},
    {"hexpireat", -6, kChanges | kMayGrow, kHashExpiryGroup, kOneKey, hexpire<kUnixSeconds>, kSecondsUsage,
     "Makes fields expire at a Unix time in seconds."},
    {"hpexpireat", -6, kChanges | kMayGrow, kHashExpiryGroup, kOneKey, hexpire<kUnixMillis>, kMillisUsage,
     "Makes fields expire at a Unix time in milliseconds."},
    {"httl", -5, kReads, kHashExpiryGroup, kOneKey, httl<kSeconds>, kFieldsUsage,
     "Returns the seconds that fields have left."},
    {"hpttl", -5, kReads, kHashExpiryGroup, kOneKey, httl<kMillis>, kFieldsUsage,
     "Returns the milliseconds that fields have left."},
    {"hexpiretime", -5, kReads, kHashExpiryGroup, kOneKey, httl<kUnixSeconds>, kFieldsUsage,
     "Returns fields' deadlines in Unix seconds."},
    {"hpexpiretime", -5, kReads, kHashExpiryGroup, kOneKey, httl<kUnixMillis>, kFieldsUsage,
     "Returns fields' deadlines in Unix milliseconds."},
    {"hpersist", -5, kChanges, kHashExpiryGroup, kOneKey, hpersist, kFieldsUsage,
     "Removes fields' deadlines."},
    {"hgetdel", -5, kChanges | kUndoable, kHashExpiryGroup, kOneKey, hgetdel, kFieldsUsage,
     "Returns fields and deletes them."},
    {"hgetex", -5, kChanges | kMayGrow | kUndoable, kHashExpiryGroup, kOneKey, hgetex,
     "key [EX seconds | PX ms | EXAT seconds | PXAT ms | PERSIST] FIELDS numfields field [field ...]",
     "Returns fields and changes their expiry."},
    {"hsetex", -6, kChanges | kGrows, kHashExpiryGroup, kOneKey, hsetex,
     "key [NX | XX] [FNX | FXX] [EX seconds | PX ms | EXAT seconds | PXAT ms | KEEPTTL] FIELDS numfields "
     "field value [field value ...]",
     "Sets fields with one expiry."},
};

}  // namespace

Family hash_expiry_commands() { return kHashExpiryCommands; }

}  // namespace quorate::commands
