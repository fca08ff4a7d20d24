#include "keyspace/rdb_values.h"

#include <algorithm>

#include "keyspace/hash/hashes.h"
#include "keyspace/list/list.h"
#include "keyspace/set/set.h"
#include "keyspace/sorted_set/sorted_set.h"
#include "keyspace/stream/stream.h"
#include "keyspace/strings.h"
#include "rdb/payload.h"

namespace quorate::keyspace {
namespace {

using Kind = rdb::Value::Kind;

rdb::StreamId exported(StreamId id) { return {id.millis, id.sequence}; }
StreamId imported(rdb::StreamId id) { return {id.millis, id.sequence}; }

// Growing by doubling would take twice as much.
template <typename T>
void reserve_within(Allowance& allowance, std::vector<T>& elements, std::size_t count) {
  allowance.take(count * sizeof(T));
  elements.reserve(count);
}

void export_string(std::string_view string, rdb::Value& value, Allowance& allowance) {
  allowance.take(string.size());
  value.strings.push_back(string);
}

void export_hash(const Hash& hash, rdb::Value& value, Allowance& allowance) {
  reserve_within(allowance, value.strings, 2 * hash.size());
  hash.for_each([&](const Field& field) {
    for (const std::string_view string : {field.name, field.value}) export_string(string, value, allowance);
    if (field.deadline == kNoDeadline) return;
    value.deadlines.resize(hash.size());
    value.deadlines[value.strings.size() / 2 - 1] = field.deadline;
  });
}

void export_stream(const Stream& stream, rdb::Value& value, Allowance& allowance) {
  rdb::Stream& out = value.stream;
  std::size_t pairs = 0;
  stream.entries().walk({}, StreamId::max(),
                        [&](const StreamEntry& entry) { return pairs += entry.pairs, true; });
  reserve_within(allowance, out.entries, stream.size());
  reserve_within(allowance, value.strings, 2 * pairs);
  stream.entries().walk({}, StreamId::max(), [&](const StreamEntry& entry) {
    out.entries.push_back({exported(entry.id), entry.pairs});
    for (ByteReader names(entry.names), values(entry.values); names.left() > 0;) {
      export_string(names.string(), value, allowance);
      export_string(values.string(), value, allowance);
    }
    return true;
  });
  out.last_id = exported(stream.history().last_id);
  out.max_deleted_id = exported(stream.history().max_deleted_id);
  out.entries_added = stream.history().entries_added;
  for (const auto& [name, group] : stream.groups()) {
    allowance.take(2 * sizeof(rdb::Stream::Pending) * (group.consumers.size() + group.pending.size()));
    rdb::Stream::Group& made = out.groups.emplace_back();
    made = {group.name, exported(group.last_delivered), group.entries_read};
    for (const auto& [key, consumer] : group.consumers)
      made.consumers.push_back({consumer.name, consumer.seen, consumer.active});
    for (const auto& [id, pending] : group.pending)
      made.pending.push_back({exported(id), pending.owner->name, pending.delivered, pending.deliveries});
  }
}

void import_hash(Hash hash, const rdb::Value& value) {
  if (value.deadlines.empty()) return void(hash.set_all(value.strings));
  for (std::size_t i = 0; i < value.deadlines.size(); ++i)
    hash.set({value.strings[2 * i], value.strings[2 * i + 1], value.deadlines[i]});
}

void import_stream(Stream& stream, const rdb::Value& value, Recorder out) {
  using namespace stream_effects;  // NOLINT(google-build-using-namespace)
  const rdb::Stream& given = value.stream;
  auto next = value.strings.begin();
  std::string names, values;
  for (const rdb::Stream::Entry& entry : given.entries) {
    names.clear();
    values.clear();
    for (std::size_t pair = 0; pair < entry.pairs; ++pair) {
      ByteWriter(names).string(*next++);
      ByteWriter(values).string(*next++);
    }
    stream.change(Append{{imported(entry.id), static_cast<std::uint32_t>(entry.pairs), names, values}}, out);
  }
  stream.change(SetHistory{imported(given.last_id), imported(given.max_deleted_id), given.entries_added},
                out);
  for (const rdb::Stream::Group& group : given.groups) {
    stream.change(SetGroup{group.name, imported(group.last_delivered), group.entries_read}, out);
    for (const auto& [name, seen, active] : group.consumers)
      stream.change(SetConsumer{group.name, name, seen, active}, out);
    for (const auto& [id, consumer, delivered, deliveries] : group.pending)
      stream.change(SetPending{group.name, consumer, imported(id), delivered, deliveries}, out);
  }
}

}  // namespace

rdb::Value export_value(Keyspace& keyspace, std::string_view key, Allowance allowance) {
  const Item& item = *keyspace.find(key);
  rdb::Value value;
  const auto add = [&](std::string_view element) { export_string(element, value, allowance); };
  switch (item.type()) {
    case Type::kString:
      add(string_value(item));
      break;
    case Type::kHash:
      value.kind = Kind::kHash;
      export_hash(Hash(keyspace, key), value, allowance);
      break;
    case Type::kList:
      value.kind = Kind::kList;
      reserve_within(allowance, value.strings, item.as<List>()->size());
      item.as<List>()->elements().for_each(add);
      break;
    case Type::kSet:
      value.kind = Kind::kSet;
      reserve_within(allowance, value.strings, item.as<Set>()->size());
      item.as<Set>()->for_each(add);
      break;
    case Type::kSortedSet:
      value.kind = Kind::kSortedSet;
      reserve_within(allowance, value.strings, item.as<SortedSet>()->size());
      reserve_within(allowance, value.scores, item.as<SortedSet>()->size());
      item.as<SortedSet>()->for_each([&](std::string_view name, double score) {
        add(name);
        value.scores.push_back(score);
      });
      break;
    case Type::kStream:
      value.kind = Kind::kStream;
      export_stream(*item.as<Stream>(), value, allowance);
  }
  return value;
}

void import_value(Keyspace& keyspace, std::string_view key, const rdb::Value& value) {
  const std::vector<std::string_view>& strings = value.strings;
  if (std::ranges::any_of(strings, [](std::string_view string) { return string.size() > kMaxStringSize; }))
    throw rdb::Unsupported("holds a string of over 512 MiB");
  const Recorder out = keyspace.recorder(key);
  switch (value.kind) {
    case Kind::kString:
      return set_string(keyspace, key, strings.front());
    case Kind::kHash:
      keyspace.erase(key);
      return import_hash(Hash(keyspace, key), value);
    case Kind::kList: {
      List& list = keyspace.create<List>(key);
      for (const std::string_view element : strings) list.push(End::kBack, element, out);
      return;
    }
    case Kind::kSet: {
      Set& set = keyspace.create<Set>(key);
      for (const std::string_view member : strings) set.insert(member, out);
      return;
    }
    case Kind::kSortedSet: {
      SortedSet& set = keyspace.create<SortedSet>(key);
      for (std::size_t i = 0; i < strings.size(); ++i) set.put(set.look_up(strings[i]), value.scores[i], out);
      return;
    }
    case Kind::kStream:
      return import_stream(keyspace.create<Stream>(key), value, out);
  }
}

}  // namespace quorate::keyspace
