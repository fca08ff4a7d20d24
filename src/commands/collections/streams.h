// The arguments and replies that the stream commands share. The readers reply with an error when they fail.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "commands/collections/collection.h"
#include "keyspace/stream/stream.h"

namespace quorate::commands {

using keyspace::Consumer;
using keyspace::ConsumerGroup;
using keyspace::Stream;
using keyspace::StreamEntry;
using keyspace::StreamId;
namespace effects = keyspace::stream_effects;

inline constexpr std::string_view kInvalidStreamId =
    "ERR Invalid stream ID specified as stream command argument";

// "5-1", or "5" with the sequence given here.
std::optional<StreamId> parse_id(std::string_view text, std::uint64_t sequence = 0);
std::optional<StreamId> read_id(const Call& call, std::size_t index);
// Every argument from `first` on.
std::optional<std::vector<StreamId>> read_ids(const Call& call, std::size_t first);
// The first or last id of a range. It may also be "-", "+", or an id to leave out after "(".
std::optional<StreamId> read_bound(const Call& call, std::size_t index, bool upper);

// The group of argument 2 in the stream of argument 1, or null after an error.
const ConsumerGroup* read_group(const Call& call, const Collection<Stream>& stream);
// The same for the subcommands of XGROUP and XINFO, whose stream exists and whose group is argument 3.
const ConsumerGroup* read_subcommand_group(const Call& call, const Collection<Stream>& stream);
void fail_subcommand_syntax(const Call& call);

inline void write_id(resp::Writer& reply, StreamId id) { reply.bulk(keyspace::StreamIdText(id).view()); }
void write_entry(resp::Writer& reply, const StreamEntry& entry);
// A list of at most `count` entries.
void write_range(resp::Writer& reply, const Stream& stream, StreamId low, StreamId high, std::size_t count,
                 bool reverse = false);

// Creates the consumer if need be, and notes that it asked for entries now, and whether it got any.
void note_visit(const Call& call, const Collection<Stream>& stream, const ConsumerGroup& group,
                std::string_view consumer, bool got_entries);

// Never negative, though an earlier primary's clock may have been ahead.
inline std::int64_t time_since(const Call& call, keyspace::UnixMillis then) {
  return then >= 0 && then < call.now_ms ? call.now_ms - then : 0;
}
inline std::size_t limit_or_all(std::int64_t count) { return count > 0 ? count : SIZE_MAX; }

}  // namespace quorate::commands
