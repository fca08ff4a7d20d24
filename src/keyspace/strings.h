// String values. Short ones lie inside their items; a long one is an object with a buffer of its own.
#pragma once

#include <memory>
#include <string_view>

#include "keyspace/keyspace.h"

namespace quorate::keyspace {

inline constexpr std::size_t kMaxStringSize = std::size_t{512} << 20;
inline constexpr std::size_t kMaxInlineString = 64 << 10;

inline constexpr EffectCode kWriteString = 0x10;    // offset, bytes
inline constexpr EffectCode kReserveString = 0x11;  // size; changes no value
inline constexpr EffectCode kSpliceString = 0x12;   // offset, count, bytes

// Reads the operands of one of those, and fails the reader if they are malformed.
struct StringEffect {
  StringEffect(EffectCode code, ByteReader& operands);

  std::size_t offset;  // Or the size to reserve.
  std::size_t count = 0;
  std::string_view bytes;
};

std::unique_ptr<Object> make_long_string();
std::string_view long_string_value(const Object& object);
// How long the string can grow where it lies.
std::size_t string_capacity(const Item& item);

// The item must be a string.
inline std::string_view string_value(const Item& item) {
  return item.boxed() ? long_string_value(item.object()) : item.payload();
}

// Replaces any value. `value` must not point into the value that it replaces.
void set_string(Keyspace& keyspace, Handle& handle, std::string_view value,
                UnixMillis deadline = kNoDeadline);
void set_string(Keyspace& keyspace, std::string_view key, std::string_view value,
                UnixMillis deadline = kNoDeadline);
// Overwrites part of a string or of an absent key, padding with zeros up to `offset`. The result must not
// exceed kMaxStringSize.
void write_string(Keyspace& keyspace, Handle& handle, std::size_t offset, std::string_view bytes);

// Replaces `count` bytes of a string that is, and stays, within kMaxInlineString. A snapshot takes such a
// string in one piece, and so never meets this effect half-way.
void splice_string(Keyspace& keyspace, Handle& handle, std::size_t offset, std::size_t count,
                   std::string_view bytes);

// The same changes, unrecorded.
void put_string(Store& store, Handle& handle, std::string_view value, UnixMillis deadline);
bool apply_string_effect(Store& store, Handle& handle, EffectCode code, ByteReader& operands);

}  // namespace quorate::keyspace
