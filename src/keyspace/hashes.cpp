#include "keyspace/hashes.h"

#include <array>

#include "keyspace/snapshot.h"

namespace quorate::keyspace {
namespace {

LargeHash& unpack(Store& store, Handle& handle) {
  if (!handle.item->boxed()) {
    auto hash = std::make_unique<LargeHash>();
    PackedHash(handle.item->payload()).for_each([&](const Field& field) { hash->set(field); });
    store.put(handle, handle.item->deadline(), std::move(hash));
  }
  return static_cast<LargeHash&>(handle.item->object());
}

bool set_field(Store& store, Handle& handle, const Field& field) {
  if (handle.item == nullptr) store.put(handle, Type::kHash, kNoDeadline, PackedHash::kEmpty);
  if (!handle.item->boxed() && PackedHash::can_hold(field)) {
    const PackedHash packed(handle.item->payload());
    if (const std::optional<Field> old = packed.find(field.name)) {
      const std::size_t offset = packed.offset_of(old->value);
      PackedHash::write(store.splice(handle, offset, 1 + old->value.size(), 1 + field.value.size()),
                        field.value);
      return false;
    }
    if (packed.has_room(field)) {
      char* const gap = store.splice(handle, handle.item->payload().size(), 0, PackedHash::size_of(field));
      PackedHash::write(PackedHash::write(gap, field.name), field.value);
      ++*handle.item->payload_data();
      return true;
    }
  }
  const bool added = unpack(store, handle).set(field);
  if (field.deadline != kNoDeadline) store.note_deadlines(handle);
  return added;
}

bool erase_field(Store& store, Handle& handle, std::string_view name) {
  if (handle.item == nullptr) return false;
  if (handle.item->boxed()) return unpack(store, handle).erase(name);
  const PackedHash packed(handle.item->payload());
  const std::optional<Field> old = packed.find(name);
  if (!old) return false;
  store.splice(handle, packed.offset_of(old->name), PackedHash::size_of(*old), 0);
  --*handle.item->payload_data();
  return true;
}

void set_field_deadline(Store& store, Handle& handle, const Field& field) {
  if (handle.item == nullptr) return;
  unpack(store, handle).set_deadline(field.name, field.deadline);
  store.note_deadlines(handle);
}

}  // namespace

bool Hash::set(const Field& field) {
  field.record(kSetField, keyspace_.recorder(handle_.key));
  return set_field(keyspace_.store(), handle_, field);
}

std::size_t Hash::set_all(std::span<const std::string_view> pairs) {
  if (!exists() && create_packed(pairs)) return size();
  std::size_t added = 0;
  for (std::size_t i = 0; i < pairs.size(); i += 2) added += set({pairs[i], pairs[i + 1]});
  return added;
}

// Makes a new hash with one allocation and one effect, here and on the followers.
bool Hash::create_packed(std::span<const std::string_view> pairs) {
  std::array<char, PackedHash::kMaxBytes> bytes;
  bytes[0] = 0;
  char* end = bytes.data() + 1;
  for (std::size_t i = 0; i < pairs.size(); i += 2) {
    const Field field{pairs[i], pairs[i + 1]};
    const PackedHash packed({bytes.data(), end});
    if (!PackedHash::can_hold(field) || !packed.has_room(field) || packed.find(field.name)) return false;
    end = PackedHash::write(PackedHash::write(end, field.name), field.value);
    ++bytes[0];
  }
  keyspace_.store().put(handle_, Type::kHash, kNoDeadline, {bytes.data(), end});
  describe(*handle_.item, keyspace_.recorder(handle_.key));
  return true;
}

bool Hash::erase(std::string_view name) {
  if (!erase_field(keyspace_.store(), handle_, name)) return false;
  if (size() == 0) {
    keyspace_.erase(handle_);
  } else {
    Field{name}.record(kEraseField, keyspace_.recorder(handle_.key));
  }
  return true;
}

void Hash::set_deadline(std::string_view name, UnixMillis deadline) {
  const Field field{name, {}, deadline};
  field.record(kSetFieldDeadline, keyspace_.recorder(handle_.key));
  set_field_deadline(keyspace_.store(), handle_, field);
}

bool apply_hash_effect(Store& store, Handle& handle, EffectCode code, ByteReader& operands) {
  const Field field = Field::read(code, operands);
  if (!operands.ok()) return false;
  if (code == kSetField) set_field(store, handle, field);
  if (code == kEraseField) erase_field(store, handle, field.name);
  if (code == kSetFieldDeadline) set_field_deadline(store, handle, field);
  return true;
}

}  // namespace quorate::keyspace
