// Hash values, whether packed inside their items or large.
#pragma once

#include <optional>
#include <span>

#include "keyspace/hash/large_hash.h"
#include "keyspace/hash/packed_hash.h"
#include "keyspace/keyspace.h"

namespace quorate::keyspace {

// One key, seen as a hash for the length of a command. An absent key is an empty hash: the first field
// creates it and the last takes it away. No other key may change meanwhile. A Field lasts until the next
// change.
class Hash {
 public:
  Hash(Keyspace& keyspace, std::string_view key) : keyspace_(keyspace), handle_(keyspace.open(key)) {}

  // If this is true, nothing else may be called.
  bool wrong_type() const { return exists() && handle_.item->type() != Type::kHash; }
  bool exists() const { return handle_.item != nullptr; }

  std::size_t size() const {
    if (!large()) return packed().size();
    const std::optional<UnixMillis> now = keyspace_.hides_fields_due_before();
    return large()->size() - (now ? large()->count_due(*now) : 0);
  }
  std::optional<Field> find(std::string_view name) const {
    if (!large()) return packed().find(name);
    const std::optional<Field> field = large()->find(name);
    return field && is_hidden(*field) ? std::nullopt : field;
  }
  // The hash must exist.
  Field pick(Random& random) const {
    if (!large()) return packed().at(random.below(size()));
    const std::optional<UnixMillis> now = keyspace_.hides_fields_due_before();
    return now ? large()->pick_live(random, *now) : large()->pick(random);
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    if (!large()) return packed().for_each(visit);
    const std::optional<UnixMillis> now = keyspace_.hides_fields_due_before();
    now ? large()->for_each_live(*now, visit) : large()->for_each(visit);
  }
  // As HashTable::scan.
  template <typename Visit>
  std::uint64_t scan(std::uint64_t cursor, Visit visit) const {
    if (large()) return large()->scan(cursor, unless_hidden(visit));
    packed().for_each(visit);
    return 0;
  }

  // Returns whether the field is new. It must not point into the hash.
  bool set(const Field& field);
  // Takes names and values in turn, and returns how many fields are new.
  std::size_t set_all(std::span<const std::string_view> pairs);
  bool erase(std::string_view name);
  // The field must exist.
  void set_deadline(std::string_view name, UnixMillis deadline);

 private:
  bool is_hidden(const Field& field) const {
    const std::optional<UnixMillis> now = keyspace_.hides_fields_due_before();
    return now && field.deadline != kNoDeadline && field.deadline < *now;
  }
  template <typename Visit>
  auto unless_hidden(Visit& visit) const {
    return [this, &visit](const Field& field) {
      if (!is_hidden(field)) visit(field);
    };
  }
  const LargeHash* large() const {
    return exists() && handle_.item->boxed() ? static_cast<LargeHash*>(&handle_.item->object()) : nullptr;
  }
  PackedHash packed() const { return PackedHash(exists() ? handle_.item->payload() : PackedHash::kEmpty); }
  bool create_packed(std::span<const std::string_view> pairs);

  Keyspace& keyspace_;
  Handle handle_;
};

// Replaces any value, unrecorded. Returns false if the bytes are not a SpelledHash's.
bool put_hash(Store& store, Handle& handle, std::string_view spelled, UnixMillis deadline);
// The key is a hash or absent.
bool apply_hash_effect(Store& store, Handle& handle, EffectCode code, ByteReader& operands);

}  // namespace quorate::keyspace
