// Writes the plainest encoding of each type. A server packs what it loads by its own settings.
#include <algorithm>
#include <map>
#include <span>

#include "rdb/format.h"
#include "rdb/packed.h"

namespace quorate::rdb {
namespace {

using Strings = std::span<const std::string_view>;

// Redis's defaults for a stream's node.
constexpr std::size_t kNodeEntries = 100;
constexpr std::size_t kNodeBytes = 4096;

class Output {
 public:
  template <typename Plain>
  void little_endian(Plain plain) {
    ByteWriter(bytes).fixed(plain);
  }
  void length(std::uint64_t number) {
    if (number < 1 << 6) return big_endian(number, 1);
    if (number < 1 << 14) return big_endian(0x4000 | number, 2);
    little_endian(number <= UINT32_MAX ? kLength32 : kLength64);
    big_endian(number, number <= UINT32_MAX ? 4 : 8);
  }
  void string(std::string_view text) {
    length(text.size());
    bytes += text;
  }
  void id_of_lengths(StreamId id) {
    length(id.millis);
    length(id.sequence);
  }
  void raw_id(StreamId id) {
    big_endian(id.millis, 8);
    big_endian(id.sequence, 8);
  }

  std::string bytes;

 private:
  void big_endian(std::uint64_t number, unsigned size) {
    while (size-- > 0) bytes += static_cast<char>(number >> 8 * size);
  }
};

void write_strings(Output& out, Type type, Strings strings, std::size_t per_element = 1) {
  out.little_endian(type);
  out.length(strings.size() / per_element);
  for (const std::string_view string : strings) out.string(string);
}

void write_sorted_set(Output& out, const Value& value) {
  out.little_endian(Type::kSortedSet);
  out.length(value.strings.size());
  for (std::size_t i = 0; i < value.strings.size(); ++i) {
    out.string(value.strings[i]);
    out.little_endian(value.scores[i]);
  }
}

void write_hash_with_deadlines(Output& out, const Value& value, bool valkey) {
  out.little_endian(valkey ? Type::kValkeyHashWithDeadlines : Type::kHashWithDeadlines);
  std::int64_t earliest = INT64_MAX;
  for (const std::int64_t deadline : value.deadlines)
    earliest = deadline ? std::min(earliest, deadline) : earliest;
  if (!valkey) out.little_endian(earliest);
  out.length(value.deadlines.size());
  for (std::size_t i = 0; i < value.deadlines.size(); ++i) {
    const std::int64_t deadline = value.deadlines[i];
    if (!valkey) out.length(deadline == 0 ? 0 : deadline - earliest + 1);
    out.string(value.strings[2 * i]);
    out.string(value.strings[2 * i + 1]);
    if (valkey) out.little_endian<std::int64_t>(deadline == 0 ? -1 : deadline);
  }
}

// stream_reader.cpp describes a node. This takes the entries' strings off `strings`.
std::string node_of(std::span<const Stream::Entry> entries, Strings& strings, Listpacks listpacks) {
  const Strings first = strings.first(2 * entries.front().pairs);
  const StreamId base = entries.front().id;
  ListpackWriter node(listpacks);
  for (const std::size_t number : {entries.size(), std::size_t{0}, first.size() / 2})
    node.add(static_cast<std::int64_t>(number));
  for (std::size_t i = 0; i < first.size(); i += 2) node.add(first[i]);
  node.add(0);
  for (const Stream::Entry& entry : entries) {
    const Strings own = std::exchange(strings, strings.subspan(2 * entry.pairs)).first(2 * entry.pairs);
    const auto pairs = static_cast<std::int64_t>(entry.pairs);
    bool same_names = own.size() == first.size();
    for (std::size_t i = 0; same_names && i < own.size(); i += 2) same_names = own[i] == first[i];
    node.add(same_names ? kSameNames : 0);
    node.add(static_cast<std::int64_t>(entry.id.millis - base.millis));
    node.add(static_cast<std::int64_t>(entry.id.sequence - base.sequence));
    if (!same_names) node.add(pairs);
    for (std::size_t i = same_names; i < own.size(); i += 1 + same_names) node.add(own[i]);
    node.add(same_names ? 3 + pairs : 4 + 2 * pairs);
  }
  return node.finish();
}

void write_nodes(Output& out, std::span<const Stream::Entry> entries, Strings strings, Listpacks listpacks) {
  Output nodes;
  std::size_t count = 0;
  for (; !entries.empty(); ++count) {
    std::size_t taken = 0;
    for (std::size_t bytes = 0, at = 0; taken < std::min(entries.size(), kNodeEntries); ++taken) {
      for (const std::size_t end = at + 2 * entries[taken].pairs; at < end; ++at)
        bytes += strings[at].size() + 2;
      if (taken > 0 && bytes > kNodeBytes) break;
    }
    nodes.length(sizeof(StreamId));
    nodes.raw_id(entries.front().id);
    nodes.string(node_of(entries.first(taken), strings, listpacks));
    entries = entries.subspan(taken);
  }
  out.length(count);
  out.bytes += nodes.bytes;
}

void write_group(Output& out, const Stream::Group& group, bool active_times) {
  out.string(group.name);
  out.id_of_lengths(group.last_delivered);
  out.length(group.entries_read.value_or(UINT64_MAX));
  out.length(group.pending.size());
  std::map<std::string_view, std::vector<StreamId>> owned;
  for (const Stream::Pending& pending : group.pending) {
    out.raw_id(pending.id);
    out.little_endian(pending.delivered);
    out.length(pending.deliveries);
    owned[pending.consumer].push_back(pending.id);
  }
  out.length(group.consumers.size());
  for (const Stream::Consumer& consumer : group.consumers) {
    out.string(consumer.name);
    out.little_endian(consumer.seen);
    if (active_times) out.little_endian(consumer.active.value_or(-1));
    out.length(owned[consumer.name].size());
    for (const StreamId id : owned[consumer.name]) out.raw_id(id);
  }
}

void write_stream(Output& out, const Value& value, bool active_times, Listpacks listpacks) {
  const Stream& stream = value.stream;
  out.little_endian(active_times ? Type::kStreamWithActiveTimes : Type::kStreamWithCounts);
  write_nodes(out, stream.entries, value.strings, listpacks);
  out.length(stream.entries.size());
  out.id_of_lengths(stream.last_id);
  out.id_of_lengths(stream.entries.empty() ? StreamId{} : stream.entries.front().id);
  out.id_of_lengths(stream.max_deleted_id);
  out.length(stream.entries_added);
  out.length(stream.groups.size());
  for (const Stream::Group& group : stream.groups) write_group(out, group, active_times);
}

}  // namespace

std::string write_payload(const Value& value, Dialect dialect) {
  const unsigned version = dialect.version;
  using Kind = Value::Kind;
  Output out;
  unsigned needed = kRedis70;
  if (value.kind == Kind::kString) {
    out.bytes.reserve(value.strings.front().size() + 2 * kFooterBytes);
    out.little_endian(Type::kString);
    out.string(value.strings.front());
  } else if (value.kind == Kind::kList || value.kind == Kind::kSet) {
    write_strings(out, value.kind == Kind::kList ? Type::kList : Type::kSet, value.strings);
  } else if (value.kind == Kind::kSortedSet) {
    write_sorted_set(out, value);
  } else if (value.kind == Kind::kStream) {
    needed = std::min(version, kRedis72);
    write_stream(out, value, needed == kRedis72, dialect.listpacks);
  } else if (value.deadlines.empty()) {
    write_strings(out, Type::kHash, value.strings, 2);
  } else {
    if (version < kRedis74) throw Unsupported("has fields that expire, which takes Redis 7.4 or Valkey 9");
    needed = version >= kValkey90 ? kValkey90 : kRedis74;
    write_hash_with_deadlines(out, value, needed == kValkey90);
  }
  seal(out.bytes, needed);
  return std::move(out.bytes);
}

}  // namespace quorate::rdb
