// Streams: adding, listing and removing entries.
#include "commands/collections/streams.h"

#include <string>

#include "commands/families.h"

namespace quorate::commands {
namespace {

// The options that XADD and XTRIM share. XADD's end at its id.
struct TrimOptions {
  static constexpr std::uint64_t kDefaultLimit = 100 * keyspace::EntryLog::kBlockEntries;

  std::optional<keyspace::TrimRule> rule;
  std::optional<std::int64_t> limit;
  bool may_create = true;
  std::size_t next = 2;

  bool parse(const Call& call, bool adding) {
    for (; next < call.size(); ++next) {
      const bool has_value = next + 1 < call.size();
      if (has_value && (call.is(next, "maxlen") || call.is(next, "minid"))) {
        if (!parse_rule(call)) return false;
      } else if (has_value && call.is(next, "limit")) {
        if (!(limit = call.integer(++next))) return false;
        if (limit < 0) return call.fail("ERR The LIMIT argument must be >= 0."), false;
      } else if (!adding) {
        return call.fail(kSyntaxError), false;
      } else if (call.is(next, "nomkstream")) {
        may_create = false;
      } else {
        break;
      }
    }
    return true;
  }

  bool parse_rule(const Call& call) {
    if (rule) {
      return call.fail("ERR syntax error, MAXLEN and MINID options at the same time are not compatible"),
             false;
    }
    const bool by_length = call.is(next++, "maxlen");
    rule.emplace();
    if (next + 1 < call.size() && (call[next] == "~" || call[next] == "="))
      rule->whole_blocks = call[next++] == "~";
    if (!by_length) {
      const auto id = read_id(call, next);
      if (id) rule->min_id = *id;
      return id.has_value();
    }
    const auto length = call.integer(next);
    if (!length) return false;
    if (*length < 0) return call.fail("ERR The MAXLEN argument must be >= 0."), false;
    rule->max_length = *length;
    return true;
  }

  bool check(const Call& call, bool adding) {
    const bool approximate = rule && rule->whole_blocks;
    if (approximate) rule->limit = limit_or_all(limit.value_or(kDefaultLimit));
    if (limit > 0 && !rule) {
      call.fail("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy");
    } else if (!adding && !rule) {
      call.fail("ERR syntax error, XTRIM must be called with a trimming strategy");
    } else if (limit && !approximate) {
      call.fail("ERR syntax error, LIMIT cannot be used without the special ~ option");
    } else {
      return true;
    }
    return false;
  }

  void trim(const Collection<Stream>& stream) const {
    if (const auto last = rule && stream ? stream->entries().trim_point(*rule) : std::nullopt) {
      stream->change(effects::EraseThrough{*last}, stream.recorder());
    }
  }
};

// XADD's id: "*", "5-*" or a whole one.
struct NewId {
  std::optional<StreamId> given;
  bool any_sequence = false;

  bool parse(const Call& call, std::string_view text) {
    if (text == "*") return true;
    any_sequence = text.ends_with("-*") && text.find('-') == text.size() - 2;
    given = parse_id(text.substr(0, text.size() - (any_sequence ? 2 : 0)));
    if (!given) call.fail(kInvalidStreamId);
    return given.has_value();
  }

  // The result is not above `last` if there is no such id. `last` is not the highest id of all.
  StreamId after(StreamId last, std::uint64_t now_ms) const {
    if (!given) return now_ms > last.millis ? StreamId{now_ms, 0} : *last.next();
    return any_sequence && given->millis == last.millis ? StreamId{last.millis, last.sequence + 1} : *given;
  }
};

void xadd(Call& call) {
  TrimOptions options;
  NewId wanted;
  if (!options.parse(call, true)) return;
  if (options.next < call.size() && !wanted.parse(call, call[options.next])) return;
  if (!options.check(call, true)) return;
  const std::size_t first_field = options.next + 1;
  if (first_field >= call.size() || (call.size() - first_field) % 2 != 0) return call.fail_arity();
  if (wanted.given == StreamId{} && !wanted.any_sequence) {
    return call.fail("ERR The ID specified in XADD must be greater than 0-0");
  }
  Collection<Stream> stream(call, call[1]);
  if (stream.refused()) return;
  if (!stream && !options.may_create) return call.reply.null();
  const StreamId last = stream ? stream->history().last_id : StreamId{};
  if (last == StreamId::max()) {
    return call.fail("ERR The stream has exhausted the last possible ID, unable to add more items");
  }
  const StreamId id = wanted.after(last, call.now_ms);
  if (id <= last)
    return call.fail("ERR The ID specified in XADD is equal or smaller than the target stream top item");

  thread_local std::string fields;
  fields.clear();
  ByteWriter out(fields);
  for (std::size_t i = first_field; i < call.size(); i += 2) out.string(call[i]);
  const std::size_t names_size = fields.size();
  for (std::size_t i = first_field + 1; i < call.size(); i += 2) out.string(call[i]);
  const StreamEntry entry = {id, static_cast<std::uint32_t>((call.size() - first_field) / 2),
                             std::string_view(fields).substr(0, names_size),
                             std::string_view(fields).substr(names_size)};
  stream.or_create().change(effects::Append{entry}, stream.recorder());
  if (fields.capacity() > (64 << 10)) std::string().swap(fields);
  options.trim(stream);
  write_id(call.reply, id);
}

void xtrim(Call& call) {
  TrimOptions options;
  if (!options.parse(call, false) || !options.check(call, false)) return;
  const Collection<Stream> stream(call, call[1]);
  if (stream.refused()) return;
  const std::size_t before = stream.size();
  options.trim(stream);
  call.reply.integer(before - stream.size());
}

template <bool kReverse>
void xrange(Call& call) {
  const auto low = read_bound(call, kReverse ? 3 : 2, false);
  const auto high = low ? read_bound(call, kReverse ? 2 : 3, true) : std::nullopt;
  if (!high) return;
  std::optional<std::int64_t> count = INT64_MAX;
  for (std::size_t i = 4; i < call.size(); i += 2) {
    if (!call.is(i, "count") || i + 1 == call.size()) return call.fail(kSyntaxError);
    if (!(count = call.integer(i + 1))) return;
  }
  const Collection<Stream> stream(call, call[1]);
  if (stream.refused()) return;
  if (!stream) return call.reply.array(0);
  count <= 0 ? call.reply.null_array() : write_range(call.reply, *stream, *low, *high, *count, kReverse);
}

void xdel(Call& call) {
  const Collection<Stream> stream(call, call[1]);
  if (stream.refused()) return;
  if (!stream) return call.reply.integer(0);
  const auto ids = read_ids(call, 2);
  if (!ids) return;
  const std::size_t before = stream.size();
  effects::SetHistory history = stream->history();
  for (const StreamId id : *ids) {
    if (!stream->entries().find(id)) continue;
    stream->change(effects::Erase{id}, stream.recorder());
    history.max_deleted_id = std::max(history.max_deleted_id, id);
  }
  if (stream.size() != before) stream->change(history, stream.recorder());
  call.reply.integer(before - stream.size());
}

void xsetid(Call& call) {
  const auto id = read_id(call, 2);
  if (!id) return;
  std::optional<std::int64_t> added;
  std::optional<StreamId> max_deleted;
  for (std::size_t i = 3; i < call.size(); i += 2) {
    if (i + 1 < call.size() && call.is(i, "entriesadded")) {
      if (!(added = call.integer(i + 1))) return;
      if (added < 0) return call.fail("ERR entries_added must be positive");
    } else if (i + 1 < call.size() && call.is(i, "maxdeletedid")) {
      if (!(max_deleted = read_id(call, i + 1))) return;
      if (id < max_deleted) {
        return call.fail("ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id");
      }
    } else {
      return call.fail(kSyntaxError);
    }
  }
  const Collection<Stream> stream(call, call[1]);
  if (stream.refused()) return;
  if (!stream) return call.fail(kNoSuchKey);
  const effects::SetHistory old = stream->history();
  if (id < old.max_deleted_id) {
    return call.fail("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id");
  }
  if (stream.size() > 0 && id < stream->entries().last_id()) {
    return call.fail("ERR The ID specified in XSETID is smaller than the target stream top item");
  }
  if (added && static_cast<std::size_t>(*added) < stream.size()) {
    return call.fail("ERR The entries_added specified in XSETID is smaller than the target stream length");
  }
  const effects::SetHistory history = {*id, max_deleted > StreamId{} ? *max_deleted : old.max_deleted_id,
                                       added ? *added : old.entries_added};
  stream->change(history, stream.recorder());
  call.reply.ok();
}

constexpr Group kStreamGroup = Group::kStream;
constexpr Command kStreamCommands[] = {
    {"xadd", -5, kWrite | kGrows | kFast, kStreamGroup, kOneKey, xadd,
     "key [NOMKSTREAM] [MAXLEN | MINID [= | ~] threshold [LIMIT count]] * | id field value [field value ...]",
     "Appends an entry."},
    {"xtrim", -4, kWrite, kStreamGroup, kOneKey, xtrim, "key MAXLEN | MINID [= | ~] threshold [LIMIT count]",
     "Removes the oldest entries."},
    {"xlen", 2, kRead | kFast, kStreamGroup, kOneKey, reply_with_size<Stream>, "key", "Counts the entries."},
    {"xrange", -4, kRead, kStreamGroup, kOneKey, xrange<false>, "key start end [COUNT count]",
     "Returns a range of entries."},
    {"xrevrange", -4, kRead, kStreamGroup, kOneKey, xrange<true>, "key end start [COUNT count]",
     "Returns a range of entries, newest first."},
    {"xdel", -3, kWrite | kFast, kStreamGroup, kOneKey, xdel, "key id [id ...]", "Removes entries by id."},
    {"xsetid", -3, kWrite | kGrows | kFast, kStreamGroup, kOneKey, xsetid,
     "key last-id [ENTRIESADDED count] [MAXDELETEDID id]", "Sets a stream's last id and counters."},
};

}  // namespace

Family stream_commands() { return kStreamCommands; }

}  // namespace quorate::commands
