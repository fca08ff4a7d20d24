#include "keyspace/stream/stream_inverse.h"

#include "keyspace/stream/stream.h"

namespace quorate::keyspace {
namespace {

using namespace stream_effects;  // NOLINT(google-build-using-namespace)

template <typename Effect>
std::string written(const Effect& effect) {
  return static_cast<char>(Effect::kCode) + encoded(effect);
}

std::string entries_between(const Stream& stream, StreamId low, StreamId high) {
  std::string effects;
  stream.entries().walk(low, high,
                        [&](const StreamEntry& entry) { return effects += written(Restore{entry}), true; });
  return effects;
}

std::string pending_entry(const ConsumerGroup& group, StreamId id) {
  const auto found = group.pending.find(id);
  if (found == group.pending.end()) return written(ErasePending{group.name, id});
  const Pending& pending = found->second;
  return written(SetPending{group.name, pending.owner->name, id, pending.delivered, pending.deliveries});
}

std::string whole_consumer(const ConsumerGroup& group, const Consumer& consumer) {
  std::string effects = written(SetConsumer{group.name, consumer.name, consumer.seen, consumer.active});
  for (const StreamId id : consumer.pending) effects += pending_entry(group, id);
  return effects;
}

}  // namespace

std::string inverse(const Stream& stream, const Append& effect) {
  return written(Erase{effect.entry.id}) + written(stream.history());
}

std::string inverse(const Stream& stream, const Erase& effect) {
  return entries_between(stream, effect.id, effect.id);
}

std::string inverse(const Stream& stream, const EraseThrough& effect) {
  return entries_between(stream, {}, effect.id);
}

std::string inverse(const Stream& stream, const SetHistory& /*effect*/) { return written(stream.history()); }

std::string inverse(const Stream& stream, const SetGroup& effect) {
  const ConsumerGroup* group = stream.group(effect.group);
  if (group == nullptr) return written(EraseGroup{effect.group});
  return written(SetGroup{group->name, group->last_delivered, group->entries_read});
}

std::string inverse(const Stream& stream, const EraseGroup& effect) {
  std::string effects = inverse(stream, SetGroup{effect.group});
  if (const ConsumerGroup* group = stream.group(effect.group)) {
    for (const auto& [name, consumer] : group->consumers) effects += whole_consumer(*group, consumer);
  }
  return effects;
}

// Commands name only groups that exist, in this effect and the following ones.
std::string inverse(const Stream& stream, const SetConsumer& effect) {
  const Consumer* consumer = stream.group(effect.group)->consumer(effect.consumer);
  if (consumer == nullptr) return written(EraseConsumer{effect.group, effect.consumer});
  return written(SetConsumer{effect.group, consumer->name, consumer->seen, consumer->active});
}

std::string inverse(const Stream& stream, const EraseConsumer& effect) {
  const ConsumerGroup& group = *stream.group(effect.group);
  const Consumer* consumer = group.consumer(effect.consumer);
  return consumer == nullptr ? "" : whole_consumer(group, *consumer);
}

std::string inverse(const Stream& stream, const SetPending& effect) {
  const ConsumerGroup& group = *stream.group(effect.group);
  std::string effects = pending_entry(group, effect.id);
  if (group.consumer(effect.consumer) == nullptr)
    effects += written(EraseConsumer{effect.group, effect.consumer});
  return effects;
}

std::string inverse(const Stream& stream, const ErasePending& effect) {
  return pending_entry(*stream.group(effect.group), effect.id);
}

}  // namespace quorate::keyspace
