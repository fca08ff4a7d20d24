#include "keyspace/stream/stream.h"

#include "base/check.h"

namespace quorate::keyspace {
namespace {

using namespace stream_effects;  // NOLINT(google-build-using-namespace)

auto* find_in(auto& map, std::string_view name) {
  const auto found = map.find(name);
  return found == map.end() ? nullptr : &found->second;
}

template <typename Value>
Value& find_or_add(NameMap<Value>& map, std::string_view name) {
  if (Value* found = find_in(map, name)) return *found;
  auto& [key, added] = *map.try_emplace(Bytes(name)).first;
  added.name = key;
  return added;
}

}  // namespace

const Consumer* ConsumerGroup::consumer(std::string_view wanted) const { return find_in(consumers, wanted); }

const ConsumerGroup* Stream::group(std::string_view name) const { return find_in(groups_, name); }

StreamId Stream::first_id() const { return size() == 0 ? StreamId{} : entries_.first()->id; }

std::optional<std::uint64_t> Stream::added_through(StreamId id) const {
  const auto& [last_id, max_deleted_id, added] = history_;
  if (added == 0 || (size() == 0 && id <= last_id)) return added;
  if (id != StreamId{} && id < max_deleted_id) return std::nullopt;
  if (id == last_id) return added;
  const StreamId first = first_id();
  if (id > last_id || id > first || max_deleted_id >= first) return std::nullopt;
  return added - size() + (id == first);
}

bool Stream::countable_from(StreamId id) const {
  const StreamId deleted = history_.max_deleted_id;
  return size() == 0 || deleted == StreamId{} || deleted < id;
}

std::optional<std::int64_t> Stream::lag(const ConsumerGroup& group) const {
  if (history_.entries_added == 0) return 0;
  const bool counted = group.entries_read && countable_from(group.last_delivered);
  const auto read = counted ? group.entries_read : added_through(group.last_delivered);
  if (!read) return std::nullopt;
  // XSETID and ENTRIESREAD can make the counts say anything, but a group that has had no entry has them
  // all to read.
  const std::uint64_t least = group.last_delivered == StreamId{} ? size() : 0;
  return std::max(least, history_.entries_added - std::min(*read, history_.entries_added));
}

std::size_t Stream::bytes() const {
  std::size_t total = sizeof *this + entries_.bytes() + entries_.block_count() * 80;
  for (const auto& [name, group] : groups_)
    total += 160 * (1 + group.consumers.size()) + 64 * group.pending.size();
  return total;
}

bool Stream::apply(EffectCode code, ByteReader& operands) {
  const auto apply_as = [&](auto effect) {
    if (code != effect.kCode) return false;
    decode(operands, effect);
    if (operands.ok()) perform(effect);
    return operands.ok();
  };
  return apply_as(Append{}) || apply_as(Restore{}) || apply_as(Erase{}) || apply_as(EraseThrough{}) ||
         apply_as(SetHistory{}) || apply_as(SetGroup{}) || apply_as(EraseGroup{}) ||
         apply_as(SetConsumer{}) || apply_as(EraseConsumer{}) || apply_as(SetPending{}) ||
         apply_as(ErasePending{});
}

// A walk's effects depend only on the contents, and come in a fixed order.
void Stream::digest(Digest& digest) const {
  const std::unique_ptr<Walk> steps = walk();
  for (bool done = false; !done;) {
    std::string piece;
    EntryWriter writer(piece);
    done = steps->next({writer, 0, "."}, 64 << 10);
    digest.add(piece);
  }
}

bool Stream::free_step(std::size_t& budget) {
  for (; budget > 0 && !groups_.empty(); --budget) {
    ConsumerGroup& group = groups_.begin()->second;
    if (!group.pending.empty()) {
      perform(ErasePending{group.name, group.pending.rbegin()->first});
    } else if (!group.consumers.empty()) {
      group.consumers.erase(group.consumers.begin());
    } else {
      groups_.erase(groups_.begin());
    }
  }
  return groups_.empty() && entries_.dismantle(budget);
}

void Stream::save(std::string_view inverse, Undo& undo) {
  undo.add([this, effects = undo.keep(inverse)] {
    for (ByteReader in(effects); in.left() > 0;) QUORATE_CHECK(apply(in.fixed<EffectCode>(), in));
  });
}

void Stream::save_blocks_through(StreamId id, Undo& undo) {
  if (!entries_.has_block_through(id)) return;
  EntryLog* const trimmed = &undo.make_bin<Stream>().entries_;
  entries_.pass_blocks_through(id, *trimmed);
  undo.add([this, trimmed] { trimmed->pass_blocks_through(StreamId::max(), entries_); });
}

void Stream::perform(const Append& effect) {
  entries_.add(effect.entry);
  history_.last_id = effect.entry.id;
  ++history_.entries_added;
}

void Stream::perform(const SetGroup& effect) {
  ConsumerGroup& group = find_or_add(groups_, effect.group);
  group.last_delivered = effect.last_delivered;
  group.entries_read = effect.entries_read;
}

void Stream::perform(const EraseGroup& effect) {
  if (const auto group = groups_.find(effect.group); group != groups_.end()) groups_.erase(group);
}

void Stream::perform(const SetConsumer& effect) {
  Consumer& consumer = find_or_add(find_or_add(groups_, effect.group).consumers, effect.consumer);
  consumer.seen = effect.seen;
  consumer.active = effect.active;
}

void Stream::perform(const EraseConsumer& effect) {
  ConsumerGroup* group = find_in(groups_, effect.group);
  if (group == nullptr) return;
  const auto consumer = group->consumers.find(effect.consumer);
  if (consumer == group->consumers.end()) return;
  for (const StreamId id : consumer->second.pending) group->pending.erase(id);
  group->consumers.erase(consumer);
}

void Stream::perform(const SetPending& effect) {
  ConsumerGroup& group = find_or_add(groups_, effect.group);
  Consumer& consumer = find_or_add(group.consumers, effect.consumer);
  Pending& pending = group.pending.try_emplace(group.pending.end(), effect.id)->second;
  if (pending.owner != &consumer) {
    if (pending.owner != nullptr) pending.owner->pending.erase(effect.id);
    consumer.pending.insert(consumer.pending.end(), effect.id);
  }
  pending = {&consumer, effect.delivered, effect.deliveries};
}

void Stream::perform(const ErasePending& effect) {
  ConsumerGroup* group = find_in(groups_, effect.group);
  if (group == nullptr) return;
  const auto pending = group->pending.find(effect.id);
  if (pending == group->pending.end()) return;
  pending->second.owner->pending.erase(effect.id);
  group->pending.erase(pending);
}

}  // namespace quorate::keyspace
