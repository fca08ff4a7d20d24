// Every change to a stream. Each sets or removes something outright, so a snapshot can walk a live stream.
// One that names a missing group or consumer creates it, and the snapshot fills it in later.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "keyspace/effects.h"
#include "keyspace/stream/entry_log.h"

namespace quorate::keyspace::stream_effects {

// Also becomes the last id, and counts as added.
struct Append {
  static constexpr EffectCode kCode = 0x60;
  StreamEntry entry;
  QUORATE_FIXED_FIELDS(entry)
};

// An old entry, from a snapshot.
struct Restore {
  static constexpr EffectCode kCode = 0x61;
  StreamEntry entry;
  QUORATE_FIXED_FIELDS(entry)
};

struct Erase {
  static constexpr EffectCode kCode = 0x62;
  StreamId id;
  QUORATE_FIXED_FIELDS(id)
};

struct EraseThrough {
  static constexpr EffectCode kCode = 0x63;
  StreamId id;
  QUORATE_FIXED_FIELDS(id)
};

struct SetHistory {
  static constexpr EffectCode kCode = 0x64;
  StreamId last_id;
  StreamId max_deleted_id;  // By XDEL; trimming does not count.
  std::uint64_t entries_added = 0;
  QUORATE_FIXED_FIELDS(last_id, max_deleted_id, entries_added)
};

struct SetGroup {
  static constexpr EffectCode kCode = 0x65;
  std::string_view group;
  StreamId last_delivered;
  std::optional<std::uint64_t> entries_read;
  QUORATE_FIXED_FIELDS(group, last_delivered, entries_read)
};

struct EraseGroup {
  static constexpr EffectCode kCode = 0x66;
  std::string_view group;
  QUORATE_FIXED_FIELDS(group)
};

struct SetConsumer {
  static constexpr EffectCode kCode = 0x67;
  std::string_view group;
  std::string_view consumer;
  UnixMillis seen = 0;
  std::optional<UnixMillis> active;
  QUORATE_FIXED_FIELDS(group, consumer, seen, active)
};

// Its pending entries go with it.
struct EraseConsumer {
  static constexpr EffectCode kCode = 0x68;
  std::string_view group;
  std::string_view consumer;
  QUORATE_FIXED_FIELDS(group, consumer)
};

struct SetPending {
  static constexpr EffectCode kCode = 0x69;
  std::string_view group;
  std::string_view consumer;
  StreamId id;
  UnixMillis delivered = 0;
  std::uint64_t deliveries = 0;
  QUORATE_FIXED_FIELDS(group, consumer, id, delivered, deliveries)
};

struct ErasePending {
  static constexpr EffectCode kCode = 0x6a;
  std::string_view group;
  StreamId id;
  QUORATE_FIXED_FIELDS(group, id)
};

template <typename Effect>
void record(Recorder out, const Effect& effect) {
  ByteWriter operands = out.add(Effect::kCode);
  encode(operands, effect);
}

}  // namespace quorate::keyspace::stream_effects
