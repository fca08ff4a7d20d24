#include "keyspace/hash/hashes.h"

#include <array>

namespace quorate::keyspace {
namespace {

// Makes a packed hash from fields with distinct names. Its room lies outside it, so that the compiler knows
// that writing there changes none of its members.
class Packer {
 public:
  using Room = std::array<char, PackedHash::kMaxBytes>;

  explicit Packer(Room& room) : start_(room.data()) {}

  std::string_view bytes() const {
    *start_ = static_cast<char>(fields_);
    return {start_, end_};
  }
  // Returns false if the field does not fit.
  bool add(const Field& field) {
    if (!PackedHash::can_hold(field) || !PackedHash::has_room(fields_, end_ - start_)) return false;
    end_ = PackedHash::write(end_, field);
    ++fields_;
    return true;
  }

 private:
  char* const start_;
  char* end_ = start_ + 1;
  std::size_t fields_ = 0;
};

// Makes the hash large, and ready for a change to the named field.
LargeHash& unpack(Store& store, Handle& handle, std::string_view name) {
  if (!handle.item->boxed()) {
    auto hash = std::make_unique<LargeHash>();
    PackedHash(handle.item->payload()).for_each([&](const Field& field) { hash->set(field); });
    store.put(handle, handle.item->deadline(), std::move(hash));
  }
  auto& hash = static_cast<LargeHash&>(handle.item->object());
  hash.save(name, store.undo());
  return hash;
}

// The only way in which a packed hash grows. Returns false if it would outgrow its form.
bool splice_packed(Store& store, Handle& handle, std::size_t offset, std::size_t removed,
                   std::string_view bytes) {
  if (handle.item->payload().size() - removed + bytes.size() > PackedHash::kMaxBytes) return false;
  copy_bytes(store.splice(handle, offset, removed, bytes.size()), bytes);
  return true;
}

bool set_field(Store& store, Handle& handle, const Field& field) {
  if (handle.item == nullptr) store.put(handle, Type::kHash, kNoDeadline, PackedHash::kEmpty);
  if (!handle.item->boxed() && PackedHash::can_hold(field)) {
    const PackedHash packed(handle.item->payload());
    char bytes[PackedHash::kMaxFieldBytes];
    if (const auto old = packed.locate(field.name)) {
      const std::size_t old_size = 1 + old->field.value.size();
      const std::string_view value(bytes, PackedHash::write(bytes, field.value));
      if (splice_packed(store, handle, old->end - old_size, old_size, value)) return false;
    } else if (packed.has_room() && splice_packed(store, handle, handle.item->payload().size(), 0,
                                                  {bytes, PackedHash::write(bytes, field)})) {
      ++*handle.item->payload_data();
      return true;
    }
  }
  const bool added = unpack(store, handle, field.name).set(field);
  if (field.deadline != kNoDeadline) store.note_deadlines(handle);
  return added;
}

bool erase_field(Store& store, Handle& handle, std::string_view name) {
  if (handle.item == nullptr) return false;
  if (handle.item->boxed()) return unpack(store, handle, name).erase(name);
  const auto old = PackedHash(handle.item->payload()).locate(name);
  if (!old) return false;
  store.splice(handle, old->begin, old->end - old->begin, 0);
  --*handle.item->payload_data();
  return true;
}

void set_field_deadline(Store& store, Handle& handle, const Field& field) {
  if (handle.item == nullptr) return;
  unpack(store, handle, field.name).set_deadline(field.name, field.deadline);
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
  Packer::Room room;
  Packer packer(room);
  SpelledHash spelled;
  for (std::size_t i = 0; i < pairs.size(); i += 2) {
    for (std::size_t earlier = 0; earlier < i; earlier += 2) {
      if (PackedHash::same_name(pairs[earlier], pairs[i])) return false;
    }
    if (!packer.add({pairs[i], pairs[i + 1]})) return false;
    spelled.add({pairs[i], pairs[i + 1]});
  }
  ByteWriter operands = keyspace_.recorder(handle_.key).add(kPutHash);
  operands.varint(kNoDeadline);
  operands.string(spelled.bytes());
  keyspace_.store().put(handle_, Type::kHash, kNoDeadline, packer.bytes());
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

[[gnu::flatten]] bool put_hash(Store& store, Handle& handle, std::string_view spelled, UnixMillis deadline) {
  Packer::Room room;
  Packer packer(room);
  bool fits = true;
  if (!SpelledHash::read(spelled, [&](const Field& field) { fits = fits && packer.add(field); }))
    return false;
  store.put(handle, Type::kHash, deadline, packer.bytes());
  // Another node may have codes for more of the names.
  return fits || SpelledHash::read(spelled, [&](const Field& field) { set_field(store, handle, field); });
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
