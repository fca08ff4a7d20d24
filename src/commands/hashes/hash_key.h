// What the two files of hash commands share.
#pragma once

#include "commands/call.h"
#include "keyspace/hash/hashes.h"

namespace quorate::commands {

using keyspace::Field;
using keyspace::Hash;

// Replies with WRONGTYPE, and returns true, if the key holds something else.
inline bool refuse_other_type(const Call& call, const Hash& hash) {
  if (hash.wrong_type()) call.fail(kWrongType);
  return hash.wrong_type();
}

// Makes a handler of one whose first step is to open argument 1 as a hash.
template <void (*kHandler)(Call&, Hash&)>
void on_hash(Call& call) {
  Hash hash(call.db, call[1]);
  if (!refuse_other_type(call, hash)) kHandler(call, hash);
}

inline void reply_value(const Call& call, const std::optional<Field>& field) {
  field ? call.reply.bulk(field->value) : call.reply.null();
}

}  // namespace quorate::commands
