// A field of a hash, and the effects that change one.
#pragma once

#include <string_view>

#include "keyspace/effects.h"
#include "keyspace/hashing.h"

namespace quorate::keyspace {

inline constexpr EffectCode kSetField = 0x20;          // name, deadline, value
inline constexpr EffectCode kEraseField = 0x21;        // name
inline constexpr EffectCode kSetFieldDeadline = 0x22;  // name, deadline

struct Field {
  std::string_view name;
  std::string_view value;
  UnixMillis deadline = kNoDeadline;

  Digest digest() const { return Digest().add(name).add(value).add(deadline); }

  // Writes or reads the members that are operands of `code`.
  void record(EffectCode code, Recorder out) const {
    ByteWriter operands = out.add(code);
    operands.string(name);
    if (code != kEraseField) operands.varint(deadline);
    if (code == kSetField) operands.string(value);
  }
  static Field read(EffectCode code, ByteReader& operands) {
    Field field{operands.string()};
    if (code != kEraseField) field.deadline = read_deadline(operands);
    if (code == kSetField) field.value = operands.string();
    if (code > kSetFieldDeadline) operands.fail();
    return field;
  }
};

}  // namespace quorate::keyspace
