#include "keyspace/apply.h"

#include <array>

#include "base/check.h"
#include "base/entry.h"
#include "keyspace/hash/hashes.h"
#include "keyspace/message_effects.h"
#include "keyspace/prefetcher.h"
#include "keyspace/strings.h"

namespace quorate::keyspace {
namespace {

// Entries whose cache misses overlap.
constexpr std::size_t kGroup = 32;
constexpr std::size_t kCloneStep = 64 << 10;

bool has_type(const Handle& handle, Type type) {
  return handle.item != nullptr && handle.item->type() == type;
}

bool put_empty(Store& store, Handle& handle, Type type, UnixMillis deadline) {
  std::unique_ptr<Object> object = make_object(type);
  if (object == nullptr) return false;
  store.put(handle, deadline, std::move(object));
  return true;
}

bool apply_put(Store& store, Handle& handle, EffectCode code, ByteReader& in) {
  const UnixMillis deadline = read_deadline(in);
  if (code == kPutObject) {
    const auto type = in.fixed<Type>();
    return in.ok() && put_empty(store, handle, type, deadline);
  }
  const std::string_view value = in.string();
  if (!in.ok()) return false;
  if (code == kPutHash) return put_hash(store, handle, value, deadline);
  put_string(store, handle, value, deadline);
  return true;
}

bool apply_effect(Store& store, Handle& handle, EffectCode code, ByteReader& in) {
  switch (code) {
    case kPutString:
    case kPutHash:
    case kPutObject:
      return apply_put(store, handle, code, in);
    case kDeleteKey:
      store.erase(handle);
      return true;
    case kSetDeadline: {
      const UnixMillis deadline = read_deadline(in);
      if (in.ok() && handle.item != nullptr) store.set_deadline(handle, deadline);
      return true;
    }
    case kRenameFrom:
    case kCopyFrom: {
      const std::string_view source = in.string();
      if (!in.ok() || source == handle.key) return false;
      code == kRenameFrom ? store.rename(handle.slot, source, handle.key)
                          : store.copy(handle.slot, source, handle.key);
      handle = store.locate(handle.slot, handle.key);
      return true;
    }
    case kDropSlot:
      store.drop(handle.slot);
      handle = store.locate(handle.slot, handle.key);
      return true;
    case kChangeMessages:
      return apply_message_effect(store.ledger(), handle.slot, in);
    default:
      break;
  }
  if (is_session_effect(code)) return apply_session_effect(store.sessions(), handle.slot, code, in);
  const Type type = type_of(code);
  if (handle.item != nullptr && !has_type(handle, type)) store.erase(handle);
  if (type == Type::kHash) return apply_hash_effect(store, handle, code, in);
  if (type == Type::kString) return apply_string_effect(store, handle, code, in);
  if (handle.item == nullptr && !put_empty(store, handle, type, kNoDeadline)) return false;
  return handle.item->object().apply(code, in);
}

// An entry, read as far as the operands of its first effect.
struct Opened {
  ByteReader in{{}};
  std::string_view key;
  std::uint64_t hash = 0;
  Slot slot = 0;
  EffectCode code = 0;
};

bool apply_entry(Store& store, Opened& entry) {
  ByteReader& in = entry.in;
  Handle handle = store.locate(entry.slot, entry.key, entry.hash);
  for (EffectCode code = entry.code; in.ok() && apply_effect(store, handle, code, in);) {
    if (in.left() == 0) return in.ok();
    code = in.fixed<EffectCode>();
    if ((code & kSameKey) == 0) handle = store.locate(entry.slot, in.string());
    code &= ~kSameKey;
  }
  return false;
}

// An effect on a member starts with its name. One HSET makes a run of them.
void add_members(Prefetcher& prefetcher, const Opened& entry) {
  if (type_of(entry.code) < Type::kHash || !concerns_a_key(entry.code)) return;
  ByteReader in = entry.in;
  if (entry.code != kSetField) return prefetcher.add_member(in.string());
  for (unsigned i = 0; i < Prefetcher::kMaxMembers; ++i) {
    prefetcher.add_member(Field::read(kSetField, in).name);
    if (in.left() == 0 || in.fixed<EffectCode>() != (kSetField | kSameKey)) return;
  }
}

}  // namespace

bool apply_entries(Store& store, std::string_view entries) {
  std::array<Opened, kGroup> group;
  Prefetcher prefetcher(store);
  while (!entries.empty()) {
    std::size_t count = 0;
    while (count < kGroup && !entries.empty()) {
      const std::optional<Entry> entry = take_entry(entries);
      if (!entry || entry->slot > kLibrarySlot) return false;
      if (entry->effects.empty()) continue;
      Opened& opened = group[count++];
      opened.in = ByteReader(entry->effects);
      opened.code = opened.in.fixed<EffectCode>();
      opened.key = opened.in.string();
      opened.slot = entry->slot;
      opened.hash = prefetcher.add(opened.slot, opened.key);
      add_members(prefetcher, opened);
    }
    prefetcher.run();
    for (std::size_t i = 0; i < count; ++i) {
      if (!apply_entry(store, group[i])) return false;
    }
    store.free_in_pace();
  }
  return true;
}

// An effect is tried on an empty store, to learn where its operands end. One on a string is only read,
// because it alone can make a value that is far larger than itself.
bool visit_effects(std::string_view entries,
                   const std::function<void(Slot, std::string_view key, EffectCode)>& visit) {
  Store scratch;
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (entry->slot > kLibrarySlot) return false;
    std::string_view key;
    for (ByteReader in(entry->effects); in.left() > 0;) {
      const auto byte = in.fixed<EffectCode>();
      if ((byte & kSameKey) == 0) key = in.string();
      const EffectCode code = byte & ~kSameKey;
      Handle handle = scratch.locate(entry->slot, key);
      if (type_of(code) == Type::kString) {
        StringEffect(code, in);
      } else if (!in.ok() || !apply_effect(scratch, handle, code, in)) {
        return false;
      }
      if (!in.ok()) return false;
      visit(entry->slot, key, code);
      scratch.erase(handle);
      if (code == kChangeMessages) scratch.ledger().clear();
    }
  }
  return entries.empty();
}

bool replay(std::string_view entry, Object& object) {
  if (entry.empty()) return true;
  ByteReader in(entry);
  in.raw(kEntryHeaderSize);
  while (in.left() != 0) {
    const auto byte = in.fixed<EffectCode>();
    if ((byte & kSameKey) == 0) in.string();
    const EffectCode code = byte & ~kSameKey;
    if (type_of(code) != object.type() || !object.apply(code, in)) return false;
  }
  return in.ok();
}

std::unique_ptr<Object> clone(const Object& object) {
  std::unique_ptr<Object> copy = make_object(object.type());
  const std::unique_ptr<Walk> walk = object.walk();
  std::string entry;
  for (bool done = false; !done; entry.clear()) {
    EntryWriter writer(entry);
    done = walk->next({writer, 0, "."}, kCloneStep);
    QUORATE_CHECK(replay(entry, *copy));
  }
  return copy;
}

}  // namespace quorate::keyspace
