#include "keyspace/apply.h"

#include <array>

#include "base/check.h"
#include "base/entry.h"
#include "keyspace/hash/hashes.h"
#include "keyspace/hash/packed_hash.h"
#include "keyspace/message_effects.h"
#include "keyspace/prefetcher.h"
#include "keyspace/strings.h"
#include "keyspace/undo.h"

namespace quorate::keyspace {
namespace {

// Entries whose cache misses overlap.
constexpr std::size_t kGroup = 32;
constexpr std::size_t kRunsAhead = 16;
constexpr std::size_t kBytesAhead = 4096;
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

bool apply_table_effect(Store& store, Slot slot, EffectCode code, ByteReader& in) {
  return code == kChangeMessages ? apply_message_effect(store.ledger(), slot, in)
                                 : apply_session_effect(store.sessions(), slot, code, in);
}

TableEffect take_table_effect(Slot slot, EffectCode code, ByteReader& in) {
  const std::string_view rest = ByteReader(in).rest();
  code == kChangeMessages ? void(in.string()) : skip_session_effect(code, in);
  return {slot, code, rest.substr(0, rest.size() - in.left())};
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
    default:
      break;
  }
  if (!concerns_a_key(code)) return apply_table_effect(store, handle.slot, code, in);
  const Type type = type_of(code);
  if (handle.item != nullptr && !has_type(handle, type)) store.erase(handle);
  if (type == Type::kHash) return apply_hash_effect(store, handle, code, in);
  if (type == Type::kString) return apply_string_effect(store, handle, code, in);
  if (handle.item == nullptr && !put_empty(store, handle, type, kNoDeadline)) return false;
  return handle.item->object().apply(code, in);
}

// Learns where an effect's operands end. One on a string is only read, because it alone can make a value that
// is far larger than itself. A store is dear to set up, so the effects that commands make need none.
bool try_effect(std::optional<Store>& scratch, Slot slot, std::string_view key, EffectCode code,
                ByteReader& in) {
  if (code == kPutString || code == kPutHash || code == kPutObject) {
    read_deadline(in);
    if (code == kPutObject) return make_object(in.fixed<Type>()) != nullptr;
    const std::string_view value = in.string();
    return code == kPutString || SpelledHash::read(value, [](const Field&) {});
  }
  if (code == kDeleteKey || code == kDropSlot) return true;
  if (code == kSetDeadline) return read_deadline(in), true;
  if (code == kRenameFrom || code == kCopyFrom) return in.string() != key;
  if (is_session_effect(code)) return skip_session_effect(code, in), true;
  if (type_of(code) == Type::kString) return StringEffect(code, in), true;
  if (type_of(code) == Type::kHash) return Field::read(code, in), true;
  if (type_of(code) > Type::kHash && concerns_a_key(code)) {
    const std::unique_ptr<Object> object = make_object(type_of(code));
    return object != nullptr && object->apply(code, in);
  }
  if (!scratch) scratch.emplace();
  Handle handle = scratch->locate(slot, key);
  if (!apply_effect(*scratch, handle, code, in)) return false;
  scratch->ledger().clear();
  return true;
}

// An entry, read as far as the operands of its first effect.
struct Opened {
  ByteReader in{{}};
  std::string_view key;
  std::uint64_t hash = 0;
  Slot slot = 0;
  EffectCode code = 0;
};

bool apply_entry(Store& store, Opened& entry, std::vector<TableEffect>* left_out) {
  ByteReader& in = entry.in;
  Handle handle = store.locate(entry.slot, entry.key, entry.hash);
  for (EffectCode code = entry.code; in.ok();) {
    if (left_out != nullptr && !concerns_a_key(code)) {
      left_out->push_back(take_table_effect(entry.slot, code, in));
    } else if (!apply_effect(store, handle, code, in)) {
      return false;
    }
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

bool apply_runs(Store& store, std::span<const std::string_view> runs, std::vector<TableEffect>* left_out) {
  std::string_view entries;
  const auto more = [&] {
    for (; entries.empty() && !runs.empty(); runs = runs.subspan(1)) {
      entries = runs.front();
      if (runs.size() > kRunsAhead) prefetch_bytes(runs[kRunsAhead].data(), 128);
    }
    // Another thread wrote a lane's entries, so they are in no cache of this one.
    if (left_out != nullptr && entries.size() > kBytesAhead)
      prefetch_bytes(entries.data() + kBytesAhead, 256);
    return !entries.empty();
  };
  std::array<Opened, kGroup> group;
  Prefetcher prefetcher(store);
  while (more()) {
    std::size_t count = 0;
    while (count < kGroup && more()) {
      const std::optional<Entry> entry = take_entry(entries);
      if (!entry || entry->slot > kLibrarySlot) return false;
      if (entry->effects.empty() || entry->is_mark()) continue;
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
      if (!apply_entry(store, group[i], left_out)) return false;
    }
    store.free_in_pace();
  }
  return true;
}

}  // namespace

bool apply_entries(Store& store, std::string_view entries) {
  return apply_runs(store, {&entries, 1}, nullptr);
}

bool apply_to_keys(Store& store, std::span<const std::string_view> runs, std::vector<TableEffect>& left_out) {
  return apply_runs(store, runs, &left_out);
}

bool apply_to_table(Store& store, const TableEffect& effect) {
  ByteReader in(effect.operands);
  return apply_table_effect(store, effect.slot, effect.code, in);
}

bool visit_effects(std::string_view entries,
                   const std::function<void(Slot, std::string_view key, EffectCode)>& visit) {
  return visit_operands(entries, [&](Slot slot, std::string_view key, EffectCode code, std::string_view) {
    visit(slot, key, code);
  });
}

bool visit_operands(
    std::string_view entries,
    const std::function<void(Slot, std::string_view key, EffectCode, std::string_view operands)>& visit) {
  std::optional<Store> scratch;
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (entry->slot > kLibrarySlot) return false;
    std::string_view key;
    for (ByteReader in(entry->effects); in.left() > 0;) {
      const auto byte = in.fixed<EffectCode>();
      if ((byte & kSameKey) == 0) key = in.string();
      const EffectCode code = byte & ~kSameKey;
      const std::string_view rest = ByteReader(in).rest();
      if (!in.ok() || !try_effect(scratch, entry->slot, key, code, in) || !in.ok()) return false;
      visit(entry->slot, key, code, rest.substr(0, rest.size() - in.left()));
    }
  }
  return entries.empty();
}

bool replay(std::string_view entry, Object& object, const Undo* undo) {
  if (entry.empty()) return true;
  ByteReader in(entry);
  in.raw(kEntryHeaderSize);
  while (in.left() != 0) {
    const auto byte = in.fixed<EffectCode>();
    if ((byte & kSameKey) == 0) in.string();
    const EffectCode code = byte & ~kSameKey;
    if (type_of(code) != object.type() || !object.apply(code, in)) return false;
    if (undo != nullptr) undo->check_allowance();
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
