#include "rdb/stream_reader.h"

#include <algorithm>
#include <set>

#include "rdb/packed.h"

namespace quorate::rdb {
namespace {

StreamId id_of_lengths(Input& in) { return {in.length(), in.length()}; }

StreamId raw_id(Cursor& in) { return {in.big_endian(8), in.big_endian(8)}; }

std::int64_t time(Input& in) {
  const auto millis = in.little_endian<std::int64_t>();
  require(millis >= 0);
  return millis;
}

// A node is an id and a listpack. That begins with its counts of live and deleted entries and the first
// entry's names. Each entry has flags, its id less the node's, its names unless they are the same, its
// values, and its size.
void read_node(Input& in) {
  Cursor key(in.string());
  const StreamId base = raw_id(key);
  require(key.left() == 0);
  PackedReader node(in, Packing::kListpack);
  node.integer();
  node.integer();
  std::vector<std::string_view> names;
  for (std::int64_t left = node.integer(); left > 0; --left) {
    in.charge(sizeof(std::string_view));
    names.push_back(node.string());
  }
  require(node.integer() == 0);

  std::vector<Stream::Entry>& entries = in.value.stream.entries;
  while (!node.done()) {
    const std::int64_t flags = node.integer();
    const StreamId id{base.millis + node.integer(), base.sequence + node.integer()};
    const bool same_names = flags & kSameNames;
    const std::int64_t pairs = same_names ? std::ssize(names) : node.integer();
    require(pairs > 0);
    const std::size_t before = in.value.strings.size();
    for (std::int64_t pair = 0; pair < pairs; ++pair) {
      in.add(same_names ? names[pair] : node.string());
      in.add(node.string());
    }
    node.integer();
    if (flags & kDeletedEntry) {
      in.value.strings.resize(before);
    } else {
      require(id > (entries.empty() ? StreamId{} : entries.back().id));
      entries.push_back({id, static_cast<std::size_t>(pairs)});
    }
  }
}

// The group lists its pending entries, and then each consumer names those that are its own.
void read_consumers(Input& in, Type type, Stream::Group& group) {
  std::vector<bool> owned(group.pending.size());
  std::set<std::string_view> names;
  for (std::uint64_t left = in.count(); left > 0; --left) {
    Stream::Consumer consumer{.name = in.string(), .seen = time(in)};
    const auto active =
        type >= Type::kStreamWithActiveTimes ? in.little_endian<std::int64_t>() : consumer.seen;
    if (active >= 0) consumer.active = active;
    require(names.insert(consumer.name).second);
    in.charge(sizeof consumer + consumer.name.size() + group.name.size());
    group.consumers.push_back(consumer);
    for (std::uint64_t ids = in.count(); ids > 0; --ids) {
      const StreamId id = raw_id(in);
      const auto pending = std::ranges::lower_bound(group.pending, id, {}, &Stream::Pending::id);
      require(pending != group.pending.end() && pending->id == id && !owned[pending - group.pending.begin()]);
      owned[pending - group.pending.begin()] = true;
      pending->consumer = consumer.name;
      in.charge(sizeof *pending + consumer.name.size() + group.name.size());
    }
  }
  if (type >= Type::kStreamWithNacks && in.count() != 0)
    throw Unsupported("is a stream with entries that XNACK has released; claim or acknowledge them");
  require(std::ranges::count(owned, false) == 0);
}

Stream::Group read_group(Input& in, Type type) {
  Stream::Group group{.name = in.string(), .last_delivered = id_of_lengths(in)};
  in.charge(sizeof group + group.name.size());
  if (const std::uint64_t read = type >= Type::kStreamWithCounts ? in.length() : UINT64_MAX;
      read <= INT64_MAX)
    group.entries_read = read;
  for (std::uint64_t left = in.count(); left > 0; --left) {
    const Stream::Pending pending{.id = raw_id(in), .delivered = time(in), .deliveries = in.length()};
    require(pending.deliveries <= INT64_MAX &&
            (group.pending.empty() || pending.id > group.pending.back().id));
    group.pending.push_back(pending);
  }
  read_consumers(in, type, group);
  return group;
}

// Two settings, what is remembered of each producer, and two counters.
void read_producers(Input& in) {
  id_of_lengths(in);
  if (in.count() != 0) throw Unsupported("is a stream that remembers producers for XADD IDMP");
  id_of_lengths(in);
}

}  // namespace

void read_stream(Input& in, Type type) {
  Stream& stream = in.value.stream;
  for (std::uint64_t nodes = in.count(); nodes > 0; --nodes) read_node(in);
  require(in.length() == stream.entries.size());
  stream.last_id = id_of_lengths(in);
  stream.entries_added = stream.entries.size();
  if (type >= Type::kStreamWithCounts) {
    id_of_lengths(in);  // The first entry's.
    stream.max_deleted_id = id_of_lengths(in);
    stream.entries_added = in.length();
  }
  require(stream.entries_added >= stream.entries.size() && stream.entries_added <= INT64_MAX);
  require(stream.entries.empty() || stream.entries.back().id <= stream.last_id);
  std::set<std::string_view> names;
  for (std::uint64_t groups = in.count(); groups > 0; --groups)
    require(names.insert(stream.groups.emplace_back(read_group(in, type)).name).second);
  if (type >= Type::kStreamWithProducers) read_producers(in);
}

}  // namespace quorate::rdb
