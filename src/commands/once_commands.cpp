// ONCE: runs a command and keeps its reply under a token key in the same entry, so that the two are
// replicated, stored and moved together. The token is a string: kTokenMark, the request's fingerprint, the
// encoded reply. A bulk string follows for the pattern of each restore that has since changed the slot.
#include <fmt/core.h>
#include <xxhash.h>

#include "commands/arguments.h"
#include "commands/families.h"
#include "commands/keys/digest.h"
#include "commands/once.h"
#include "commands/parts.h"
#include "commands/replay.h"
#include "commands/unknown_time.h"
#include "keyspace/strings.h"
#include "resp/reply.h"

namespace quorate::commands {
namespace {

constexpr int kInnerAt = 3;
constexpr std::string_view kTokenMark = "ONCE1";

// The mark and a hash of the request. EVAL and EVALSHA of one script count as the same request, because
// clients switch between them by themselves.
std::string token_header(const Command& command, Args args) {
  const bool by_body = command.has(kScriptByBody);
  const bool script = command.has(kScriptByBody | kScriptByHash);
  std::string name(command.name);
  if (script) name = by_body ? sha1_hex(args[1]) : lower(args[1]);
  XXH3_state_t state;
  XXH3_128bits_reset(&state);
  const auto add = [&](std::string_view bytes) {
    const std::uint64_t size = bytes.size();
    XXH3_128bits_update(&state, &size, sizeof size);
    XXH3_128bits_update(&state, bytes.data(), size);
  };
  add(name);
  const bool named_twice = script || container_name(command) != command.name;
  for (const std::string_view argument : args.subspan(named_twice ? 2 : 1)) add(argument);
  std::string header(kTokenMark);
  ByteWriter(header).fixed(XXH3_128bits_digest(&state));
  return header;
}

struct StoredToken {
  std::string_view header;
  std::string_view reply;
  std::vector<std::string_view> restored;  // The patterns.
};

std::optional<StoredToken> stored_in(const keyspace::Item& item) {
  constexpr std::size_t kHeaderSize = kTokenMark.size() + sizeof(XXH128_hash_t);
  if (!is_once_token(item) || keyspace::string_value(item).size() < kHeaderSize) return std::nullopt;
  const std::string_view value = keyspace::string_value(item);
  std::string_view rest = value.substr(kHeaderSize);
  if (resp::skip_reply(rest) != resp::ReadStatus::kComplete) return std::nullopt;
  StoredToken token{value.substr(0, kHeaderSize),
                    value.substr(kHeaderSize, value.size() - kHeaderSize - rest.size())};
  for (resp::Token pattern; !rest.empty(); token.restored.push_back(pattern.text)) {
    if (resp::read_token(rest, pattern) != resp::ReadStatus::kComplete || pattern.type != resp::Type::kBulk)
      return std::nullopt;
  }
  return token;
}

// A script may have written keys of its slot that it did not declare.
bool may_have_been_undone(const Call& call, const Command& inner, const StoredToken& token) {
  bool matches = !token.restored.empty() && inner.has(kRunsOthers);
  for (const std::string_view pattern : token.restored) {
    call.executor.parts().table.for_each_key(inner, call.args.subspan(kInnerAt), [&](std::string_view key) {
      matches |= glob_match(pattern, key);
    });
  }
  return matches;
}

void repeat(Call& call, const Command& inner, const keyspace::Item& item, std::string_view header) {
  const std::optional<StoredToken> token = stored_in(item);
  if (!token) {
    return call.fail("WRONGTYPE The token key holds a value that ONCE did not store");
  }
  if (token->header != header) {
    return call.fail("ERR This ONCE token was used with another command or other arguments");
  }
  // The command has run, so no lack of room may put an error in the place of its reply.
  call.reply.set_limit(
      std::min(call.executor.options().max_reply_bytes, call.reply.limit() + 2 * token->reply.size()));
  if (may_have_been_undone(call, inner, *token))
    return call.fail("ERR The command ran, but a restore may have undone it");
  replay(inner, call.args.subspan(kInnerAt), token->reply, call.reply);
}

// A script counts, since it is refused at its first write if that would grow.
bool may_free(const Command& command) { return command.has(kWrite) && !command.has(kGrows); }

// The table of commands knows only a least number of arguments, and leaves the rest to the handler. A script
// may give any error.
bool was_malformed(const Command& command, std::string_view reply) {
  return !command.has(kRunsOthers) &&
         (reply.starts_with("-ERR syntax error") || reply.starts_with("-ERR wrong number of arguments"));
}

void run_and_store(Call& call, const Command& inner, std::int64_t ttl_ms, std::string token) {
  Executor::Parts& parts = call.executor.parts();
  const bool full = parts.out_of_memory();
  // Inside EXEC it may follow an effect, and EXEC has made this check before any.
  if (full && !call.session.in_multi && !(may_free(inner) && parts.token_reserve.has_room(call.now_ms)))
    return call.fail(parts.refuse_for_memory());
  const std::size_t mark = call.reply.mark();
  const bool wrote_before = std::exchange(parts.current.wrote, false);
  parts.current.refused = false;
  parts.run_inside(call, inner, call.args.subspan(kInnerAt), call.reply);
  if (parts.current.stopped) return;
  const std::string_view reply = call.reply.since(mark);
  if (!parts.current.wrote && (parts.current.refused || is_refusal(reply) || was_malformed(inner, reply))) {
    parts.current.wrote = wrote_before;
    return;
  }
  const bool fits = !call.reply.overflowed() && reply.size() <= keyspace::kMaxStringSize - token.size();
  token += fits ? reply : "-ERR The command ran, but its reply was too large for ONCE to keep\r\n";
  keyspace::set_string(call.db, call[1], token, call.now_ms + ttl_ms);
  if (full) parts.token_reserve.take(call[1].size() + token.size() + 32, call.now_ms, call.now_ms + ttl_ms);
  if (!full) parts.token_reserve = {};
  parts.current.wrote = true;
}

// Why no attempt with these words can run, if none can.
std::optional<std::string> flaw_in(const Call& call, const Prepared& inner) {
  if (inner.fault != Prepared::Fault::kNone) return fault_error(inner);
  const Command& command = *inner.command;
  const bool runs_script = command.group == Group::kScripting && command.has(kRunsOthers);
  if (command.has(kNoScript | kAdmin) && !runs_script) return "ERR This command is not allowed in ONCE";
  bool uses_token = false;
  call.executor.parts().table.for_each_key(command, inner.args,
                                           [&](std::string_view key) { uses_token |= key == call[1]; });
  if (uses_token) return "ERR The ONCE token key must differ from the command's keys";
  return std::nullopt;
}

void once(Call& call) {
  require_time(call);
  Executor::Parts& parts = call.executor.parts();
  const Prepared inner = parts.resolve(call.args.subspan(kInnerAt));
  std::optional<std::string> error = flaw_in(call, inner);
  if (!error) error = parts.deny(call.session, *inner.command, inner.args);
  const keyspace::Item* const token = error ? nullptr : call.db.find(call[1]);
  parts.current.answers_repeat |= error || token != nullptr;
  if (error) return call.fail(*error);

  std::string header = token_header(*inner.command, inner.args);
  if (token != nullptr) return repeat(call, *inner.command, *token, header);
  // The lifetime may differ between attempts, so a bad one must not refuse a repeat.
  const auto ttl_ms =
      call.integer_between(2, 1, INT64_MAX - call.now_ms, "ERR invalid expire time in 'once' command");
  if (!ttl_ms) return;
  run_and_store(call, *inner.command, *ttl_ms, std::move(header));
}

// A repeat changes nothing, so a shard that refuses writes still answers it.
void refine_once(Executor& executor, const Session& /*session*/, Args args, Need& need) {
  need.only_repeats = need.repeats = used_token(executor.parts(), *need.slot, args[1]) != nullptr;
  if (need.repeats) need.access = Access::kRead;
}

constexpr Command kOnceCommands[] = {
    {"once",
     -4,
     kWrite | kGrows | kRunsOthers | kNoScript | kReturnsValue,
     Group::kTransactions,
     {.first = 1, .last = 1, .inner_at = kInnerAt},
     once,
     "token-key ttl-ms command [argument ...]",
     "Runs a command at most once for a token, and gives every repeat the first reply.",
     refine_once},
};

}  // namespace

bool is_once_token(const keyspace::Item& item) {
  return item.type() == keyspace::Type::kString && keyspace::string_value(item).starts_with(kTokenMark);
}

void describe_doubted_tokens(const keyspace::Keyspace& db, Slot slot, std::string_view pattern,
                             std::string& entries) {
  const std::string note = fmt::format("${}\r\n{}\r\n", pattern.size(), pattern);
  keyspace::EntryWriter out(entries);
  const keyspace::Keyspace::Visit doubt = [&](const keyspace::Item& item) {
    const std::optional<StoredToken> token = stored_in(item);
    if (!token || std::ranges::count(token->restored, pattern) != 0 || glob_match(pattern, item.key()))
      return;
    // A token that has no room for the note loses its mark instead, and so refuses every repeat.
    const std::size_t end = keyspace::string_value(item).size();
    const bool fits = end + note.size() <= keyspace::kMaxStringSize;
    ByteWriter operands = out.add(slot, item.key(), keyspace::kWriteString);
    operands.varint(fits ? end : 0);
    operands.string(fits ? note : "-");
  };
  for (std::uint64_t cursor = db.scan_slot(slot, 0, doubt); cursor != 0;)
    cursor = db.scan_slot(slot, cursor, doubt);
  out.close();
}

bool is_once(const Command& command) { return command.handler == once; }

const keyspace::Item* used_token(const Executor::Parts& parts, Slot slot, std::string_view key) {
  const keyspace::Item* const token = parts.db.peek(slot, key);
  return token != nullptr && !(parts.knows_time && token->expired(parts.now_ms)) ? token : nullptr;
}

Flags flags_of_once(Executor& executor, Slot slot, Args args) {
  const Executor::Parts& parts = executor.parts();
  if (used_token(parts, slot, args[1]) != nullptr) return kRead;
  const Command* const inner = parts.table.find(args.subspan(kInnerAt));
  const bool frees = inner != nullptr && may_free(*inner) && parts.token_reserve.has_room(parts.now_ms);
  return frees ? kWrite : kWrite | kGrows;
}

Family once_commands() { return kOnceCommands; }

}  // namespace quorate::commands
