// A key, its deadline and its value in one allocation:
//   3 bytes of header, [8 bytes of sizes], [5 or 8 bytes of deadline], key, payload.
// A 20-byte key with a 100-byte value and a deadline fills a 128-byte size class exactly.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "keyspace/object.h"

namespace quorate::keyspace {

class Item {
 public:
  // Everything about an item but the bytes of its payload.
  struct Shape {
    Type type;
    bool boxed;  // The payload is a pointer to an Object.
    UnixMillis deadline;
    std::string_view key;
    std::size_t payload_size;

    std::size_t size() const;
  };

  // Lays out an item in shape.size() bytes, leaving its payload to the caller. The key may already be in
  // its place.
  static Item* format(void* memory, const Shape& shape);

  static Item* create(const Shape& shape) { return format(allocate(shape.size()), shape); }
  // Leaves the object of a boxed item alone.
  static void destroy(Item* item) { deallocate(item, item->size()); }

  Item() = delete;
  Item(const Item&) = delete;

  Type type() const { return static_cast<Type>(header() & 7); }
  std::string_view key() const { return {bytes() + key_offset(), key_size()}; }
  UnixMillis deadline() const {
    if (deadline_size() == 0) return kNoDeadline;
    const char* const end = bytes() + key_offset();
    if (deadline_size() == 8) return load<UnixMillis>(end - 8);
    return kShortDeadlineBase + static_cast<UnixMillis>(load<std::uint64_t>(end - 8) >> 24);
  }
  bool expired(UnixMillis now) const { return deadline_size() != 0 && deadline() < now; }
  // The earliest deadline of the item or of a part of its value.
  UnixMillis next_deadline() const {
    const UnixMillis part = boxed() ? object().next_deadline() : kNoDeadline;
    return part != kNoDeadline && (deadline_size() == 0 || part < deadline()) ? part : deadline();
  }

  bool boxed() const { return (header() & kBoxed) != 0; }
  std::string_view payload() const { return {bytes() + key_offset() + key_size(), payload_size()}; }
  char* payload_data() { return const_cast<char*>(payload().data()); }
  // Only for a boxed item. The object stays where it is until the Defragmenter's next step, or until its key
  // is deleted or replaced.
  Object& object() const { return *load<Object*>(payload().data()); }
  // The value as T, if it has that type, for types that are always boxed and name themselves in T::kType.
  template <typename T>
  T* as() const {
    return type() == T::kType ? static_cast<T*>(&object()) : nullptr;
  }

  Shape shape() const { return {type(), boxed(), deadline(), key(), payload_size()}; }
  std::size_t size() const { return key_offset() + key_size() + payload_size(); }

 private:
  // The header's bits: type (3), boxed (1), form of deadline (2), key size (7), payload size (11).
  static constexpr std::uint32_t kBoxed = 1 << 3;
  static constexpr std::uint32_t kWideKey = 127;  // As a key size: both sizes follow the header.
  static constexpr std::uint32_t kMaxShortPayload = 2047;
  // Five bytes hold the deadlines of the 34 years from 2026.
  static constexpr UnixMillis kShortDeadlineBase = 1'767'225'600'000;

  static bool needs_wide(const Shape& shape);
  static std::size_t deadline_size_for(UnixMillis deadline);

  const char* bytes() const { return reinterpret_cast<const char*>(this); }
  std::uint32_t header() const { return load<std::uint32_t>(this); }
  bool wide() const { return (header() >> 6 & 127) == kWideKey; }
  std::size_t deadline_size() const { return 0x850 >> (header() >> 2 & 12) & 15; }
  std::size_t key_offset() const { return (wide() ? 11 : 3) + deadline_size(); }
  std::size_t key_size() const { return wide() ? load<std::uint32_t>(bytes() + 3) : header() >> 6 & 127; }
  std::size_t payload_size() const {
    return wide() ? load<std::uint32_t>(bytes() + 7) : header() >> 13 & kMaxShortPayload;
  }
};

inline bool Item::needs_wide(const Shape& shape) {
  return shape.key.size() >= kWideKey || shape.payload_size > kMaxShortPayload;
}

inline std::size_t Item::deadline_size_for(UnixMillis deadline) {
  if (deadline == kNoDeadline) return 0;
  return (static_cast<std::uint64_t>(deadline) - kShortDeadlineBase) >> 40 == 0 ? 5 : 8;
}

inline std::size_t Item::Shape::size() const {
  return (needs_wide(*this) ? 11 : 3) + deadline_size_for(deadline) + key.size() + payload_size;
}

inline Item* Item::format(void* memory, const Shape& shape) {
  const bool wide = needs_wide(shape);
  const std::size_t deadline_size = deadline_size_for(shape.deadline);
  char* const start = static_cast<char*>(memory);
  char* const key = start + (wide ? 11 : 3) + deadline_size;
  if (key != shape.key.data() && !shape.key.empty()) std::memmove(key, shape.key.data(), shape.key.size());

  const std::size_t sizes = wide ? kWideKey : shape.key.size() | shape.payload_size << 7;
  const std::size_t header =
      static_cast<std::size_t>(shape.type) | (shape.boxed ? kBoxed : 0) | deadline_size / 4 << 4 | sizes << 6;
  std::memcpy(start, &header, 3);
  if (wide) {
    store(start + 3, static_cast<std::uint32_t>(shape.key.size()));
    store(start + 7, static_cast<std::uint32_t>(shape.payload_size));
  }
  if (deadline_size == 5) {
    const UnixMillis since_base = shape.deadline - kShortDeadlineBase;
    std::memcpy(key - 5, &since_base, 5);
  } else if (deadline_size == 8) {
    store(key - 8, shape.deadline);
  }
  return static_cast<Item*>(memory);
}

}  // namespace quorate::keyspace
