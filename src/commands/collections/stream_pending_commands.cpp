// Streams: listing, acknowledging and claiming a group's pending entries.
#include <fmt/format.h>

#include "commands/collections/streams.h"
#include "commands/families.h"
#include "commands/unknown_time.h"

namespace quorate::commands {
namespace {

void xack(Call& call) {
  const Collection<Stream> stream(call, call[1]);
  if (stream.refused()) return;
  const ConsumerGroup* group = stream ? stream->group(call[2]) : nullptr;
  if (group == nullptr) return call.reply.integer(0);
  const auto ids = read_ids(call, 3);
  if (!ids) return;
  const std::size_t before = group->pending.size();
  for (const StreamId id : *ids) {
    if (group->pending.contains(id)) stream->change(effects::ErasePending{call[2], id}, stream.recorder());
  }
  call.reply.integer(before - group->pending.size());
}

void summarize_pending(Call& call) {
  const ConsumerGroup* group = read_group(call, {call, call[1]});
  if (group == nullptr) return;
  resp::Writer& reply = call.reply;
  reply.array(4);
  reply.integer(group->pending.size());
  if (group->pending.empty()) return reply.null(), reply.null(), reply.null_array();
  write_id(reply, group->pending.begin()->first);
  write_id(reply, group->pending.rbegin()->first);
  reply.array(
      std::ranges::count_if(group->consumers, [](auto& named) { return !named.second.pending.empty(); }));
  for (const auto& [name, consumer] : group->consumers) {
    if (consumer.pending.empty()) continue;
    reply.array(2);
    reply.bulk(name);
    reply.bulk_integer(consumer.pending.size());
  }
}

void xpending(Call& call) {
  if (call.size() == 3) return summarize_pending(call);
  if (call.size() < 6 || call.size() > 9) return call.fail(kSyntaxError);
  const bool by_idle = call.is(3, "idle");
  const auto min_idle = by_idle ? call.integer(4) : 0;
  if (!min_idle) return;
  const std::size_t range_at = by_idle ? 5 : 3;
  if (call.size() < range_at + 3) return call.fail(kSyntaxError);
  const auto count = call.integer(range_at + 2);
  const auto low = count ? read_bound(call, range_at, false) : std::nullopt;
  const auto high = low ? read_bound(call, range_at + 1, true) : std::nullopt;
  const ConsumerGroup* group = high ? read_group(call, {call, call[1]}) : nullptr;
  if (group == nullptr) return;

  const std::size_t mark = call.reply.mark();
  std::int64_t listed = 0;
  // Returns whether to go on.
  const auto list = [&](const std::pair<const StreamId, keyspace::Pending>& entry) {
    const auto& [id, pending] = entry;
    if (listed >= *count || id > *high) return false;
    if (time_since(call, pending.delivered) < *min_idle) return true;
    call.reply.array(4);
    write_id(call.reply, id);
    call.reply.bulk(pending.owner->name);
    call.reply.integer(time_since(call, pending.delivered));
    call.reply.integer(pending.deliveries);
    return ++listed, true;
  };
  if (call.size() == range_at + 3) {
    for (auto entry = group->pending.lower_bound(*low); entry != group->pending.end() && list(*entry);)
      ++entry;
  } else if (const Consumer* consumer = group->consumer(call[range_at + 3])) {
    const auto& ids = consumer->pending;
    for (auto id = ids.lower_bound(*low); id != ids.end() && list(*group->pending.find(*id));) ++id;
  }
  call.reply.array_at(mark, listed);
}

// Hands pending entries to the consumer of argument 3, and writes each that it takes.
struct Claim {
  enum class Outcome { kClaimed, kLeft, kDeleted };

  Call& call;
  const Collection<Stream>& stream;
  const ConsumerGroup& group;
  std::int64_t min_idle = 0;
  bool just_ids = false;
  bool force = false;
  std::int64_t delivered = call.now_ms;
  std::int64_t deliveries = -1;  // Negative to count as usual.
  std::size_t claimed = 0;

  Outcome take(StreamId id) {
    const auto found = group.pending.find(id);
    const keyspace::Pending* pending = found == group.pending.end() ? nullptr : &found->second;
    const auto entry = stream->entries().find(id);
    if (pending != nullptr && !entry) {
      stream->change(effects::ErasePending{group.name, id}, stream.recorder());
      return Outcome::kDeleted;
    }
    if (pending != nullptr ? time_since(call, pending->delivered) < min_idle : !force || !entry)
      return Outcome::kLeft;
    const std::uint64_t count =
        deliveries >= 0 ? deliveries : (pending ? pending->deliveries : 1) + !just_ids;
    stream->change(effects::SetPending{group.name, call[3], id, delivered, count}, stream.recorder());
    just_ids ? write_id(call.reply, id) : write_entry(call.reply, *entry);
    ++claimed;
    return Outcome::kClaimed;
  }

  // Puts the header before what take() has written since `mark`.
  void finish(std::size_t mark) const {
    note_visit(call, stream, group, call[3], claimed > 0);
    call.reply.array_at(mark, claimed);
  }
};

bool read_claim_options(Call& call, std::size_t next, Claim& claim, StreamId& last_id) {
  for (; next < call.size(); ++next) {
    const auto has = [&](std::string_view option) { return next + 1 < call.size() && call.is(next, option); };
    if (call.is(next, "force")) {
      claim.force = true;
    } else if (call.is(next, "justid")) {
      claim.just_ids = true;
    } else if (has("idle") || has("time")) {
      const bool idle = has("idle");
      const auto millis = call.integer(++next, idle ? "ERR Invalid IDLE option argument for XCLAIM"
                                                    : "ERR Invalid TIME option argument for XCLAIM");
      if (!millis) return false;
      const bool possible = *millis >= 0 && *millis <= call.now_ms;
      claim.delivered = !possible ? call.now_ms : idle ? call.now_ms - *millis : *millis;
    } else if (has("retrycount")) {
      const auto count = call.integer(++next, "ERR Invalid RETRYCOUNT option argument for XCLAIM");
      if (!count) return false;
      claim.deliveries = *count;
    } else if (has("lastid")) {
      const auto id = read_id(call, ++next);
      if (!id) return false;
      last_id = *id;
    } else {
      return call.fail(fmt::format("ERR Unrecognized XCLAIM option '{}'", call[next])), false;
    }
  }
  return true;
}

void xclaim(Call& call) {
  const Collection<Stream> stream(call, call[1]);
  const ConsumerGroup* group = read_group(call, stream);
  const auto min_idle =
      group ? call.integer(4, "ERR Invalid min-idle-time argument for XCLAIM") : std::nullopt;
  if (!min_idle) return;
  std::size_t options_at = 5;
  while (options_at < call.size() && parse_id(call[options_at])) ++options_at;
  if (*min_idle > 0) require_time(call);
  Claim claim = {call, stream, *group, *min_idle};
  StreamId last_id;
  if (!read_claim_options(call, options_at, claim, last_id)) return;

  if (last_id > group->last_delivered) {
    stream->change(effects::SetGroup{group->name, last_id, group->entries_read}, stream.recorder());
  }
  const std::size_t mark = call.reply.mark();
  for (std::size_t i = 5; i < options_at; ++i) claim.take(*parse_id(call[i]));
  claim.finish(mark);
}

void xautoclaim(Call& call) {
  constexpr std::int64_t kLooksPerClaim = 10;
  const auto min_idle = call.integer(4, "ERR Invalid min-idle-time argument for XAUTOCLAIM");
  if (min_idle.value_or(0) > 0) require_time(call);
  const auto start = min_idle ? read_bound(call, 5, false) : std::nullopt;
  if (!start) return;
  std::optional<std::int64_t> count = 100;
  bool just_ids = false;
  for (std::size_t i = 6; i < call.size(); ++i) {
    if (call.is(i, "count") && i + 1 < call.size()) {
      if (!(count = call.integer_between(++i, 1, INT64_MAX / 16, "ERR COUNT must be > 0"))) return;
    } else if (call.is(i, "justid")) {
      just_ids = true;
    } else {
      return call.fail(kSyntaxError);
    }
  }
  const Collection<Stream> stream(call, call[1]);
  const ConsumerGroup* group = read_group(call, stream);
  if (group == nullptr) return;

  // The reply starts with where to go on from, so decide first how far this call gets.
  std::vector<StreamId> ids;
  auto next = group->pending.lower_bound(*start);
  for (auto looks = *count * kLooksPerClaim;
       looks > 0 && std::ssize(ids) < *count && next != group->pending.end(); --looks, ++next) {
    const auto& [id, pending] = *next;
    if (time_since(call, pending.delivered) >= *min_idle || !stream->entries().find(id)) ids.push_back(id);
  }
  call.reply.array(3);
  write_id(call.reply, next == group->pending.end() ? StreamId{} : next->first);

  Claim claim = {call, stream, *group, *min_idle, just_ids};
  const std::size_t mark = call.reply.mark();
  std::vector<StreamId> deleted;
  for (const StreamId id : ids) {
    if (claim.take(id) == Claim::Outcome::kDeleted) deleted.push_back(id);
  }
  claim.finish(mark);
  call.reply.array(deleted.size());
  for (const StreamId id : deleted) write_id(call.reply, id);
}

constexpr Group kStreamPendingGroup = Group::kStream;
constexpr Command kStreamPendingCommands[] = {
    {"xack", -4, kWrite | kFast | kUndoable, kStreamPendingGroup, kOneKey, xack, "key group id [id ...]",
     "Acknowledges pending entries."},
    {"xpending", -3, kRead, kStreamPendingGroup, kOneKey, xpending,
     "key group [[IDLE milliseconds] start end count [consumer]]", "Describes a group's pending entries."},
    {"xclaim", -6, kWrite | kMayGrow | kFast | kUndoable, kStreamPendingGroup, kOneKey, xclaim,
     "key group consumer min-idle-time id [id ...] [IDLE milliseconds] [TIME unix-milliseconds] "
     "[RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]",
     "Hands pending entries to another consumer."},
    {"xautoclaim", -6, kWrite | kMayGrow | kFast | kUndoable, kStreamPendingGroup, kOneKey, xautoclaim,
     "key group consumer min-idle-time start [COUNT count] [JUSTID]",
     "Finds and claims idle pending entries."},
};

}  // namespace

Family stream_pending_commands() { return kStreamPendingCommands; }

}  // namespace quorate::commands
