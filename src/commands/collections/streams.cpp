
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/numbers.h"
#include "commands/collections/streams.h"

namespace quorate::commands {
namespace {

std::optional<std::uint64_t> parse_part(std::string_view text) {
  text.remove_prefix(text.starts_with('+'));
  return parse_decimal<std::uint64_t>(text);
}

}  // namespace

std::optional<StreamId> parse_id(std::string_view text, std::uint64_t sequence) {
  const std::size_t dash = text.find('-');
  const auto millis = parse_part(text.substr(0, dash));
  const auto given = dash == text.npos ? sequence : parse_part(text.substr(dash + 1));
  return millis && given ? std::optional(StreamId{*millis, *given}) : std::nullopt;
}

std::optional<StreamId> read_id(const Call& call, std::size_t index) {
  const auto id = parse_id(call[index]);
  if (!id) call.fail(kInvalidStreamId);
  return id;
}

std::optional<std::vector<StreamId>> read_ids(const Call& call, std::size_t first) {
  std::vector<StreamId> ids;
  for (std::size_t index = first; index < call.size(); ++index) {
    const auto id = read_id(call, index);
    if (!id) return std::nullopt;
    ids.push_back(*id);
  }
  return ids;
}

std::optional<StreamId> read_bound(const Call& call, std::size_t index, bool upper) {
  if (call[index] == "-") return StreamId{};
  if (call[index] == "+") return StreamId::max();
  const bool open = call[index].starts_with('(');
  auto id = parse_id(call[index].substr(open), upper ? UINT64_MAX : 0);
  if (!id) return call.fail(kInvalidStreamId), std::nullopt;
  if (open) id = upper ? id->previous() : id->next();
  if (!id) call.fail(upper ? "ERR invalid end ID for the interval" : "ERR invalid start ID for the interval");
  return id;
}

const ConsumerGroup* read_group(const Call& call, const Collection<Stream>& stream) {
  if (stream.refused()) return nullptr;
  const ConsumerGroup* group = stream ? stream->group(call[2]) : nullptr;
  if (group == nullptr)
    call.fail(fmt::format("NOGROUP No such key '{}' or consumer group '{}'", call[1], call[2]));
  return group;
}

const ConsumerGroup* read_subcommand_group(const Call& call, const Collection<Stream>& stream) {
  const ConsumerGroup* group = stream->group(call[3]);
  if (group == nullptr) {
    call.fail(fmt::format("NOGROUP No such consumer group '{}' for key name '{}'", call[3], call[2]));
  }
  return group;
}

void fail_subcommand_syntax(const Call& call) {
  call.fail(fmt::format("ERR unknown subcommand or wrong number of arguments for '{}'. Try {} HELP.", call[1],
                        absl::AsciiStrToUpper(std::string(call[0]))));
}

void write_entry(resp::Writer& reply, const StreamEntry& entry) {
  reply.array(2);
  write_id(reply, entry.id);
  reply.array(2 * entry.pairs);
  ByteReader names(entry.names);
  ByteReader values(entry.values);
  for (std::size_t pair = 0; pair < entry.pairs; ++pair) {
    reply.bulk(names.string());
    reply.bulk(values.string());
  }
}

void write_range(resp::Writer& reply, const Stream& stream, StreamId low, StreamId high, std::size_t count,
                 bool reverse) {
  const std::size_t mark = reply.mark();
  std::size_t written = 0;
  const auto write = [&](const StreamEntry& entry) {
    write_entry(reply, entry);
    return ++written < count && !reply.overflowed();
  };
  reverse ? stream.entries().walk_back(low, high, write) : stream.entries().walk(low, high, write);
  reply.array_at(mark, written);
}

void note_visit(const Call& call, const Collection<Stream>& stream, const ConsumerGroup& group,
                std::string_view consumer, bool got_entries) {
  const Consumer* known = group.consumer(consumer);
  effects::SetConsumer visit = {group.name, consumer, call.now_ms, known ? known->active : std::nullopt};
  if (got_entries) visit.active = call.now_ms;
  if (!known || known->seen != visit.seen || known->active != visit.active)
    stream->change(visit, stream.recorder());
}

}  // namespace quorate::commands
