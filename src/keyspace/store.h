// Holds the items of every slot. It knows no time and records no effects: commands reach it through Keyspace.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <vector>

#include "base/slots.h"
#include "keyspace/hash_table.h"
#include "keyspace/item.h"
#include "messaging/ledger.h"
#include "sessions/session_table.h"

namespace quorate::keyspace {

class Undo;
using ItemTable = HashTable<Item>;

// One slot's items. Those that may expire, whole or in part, are marked in the table. Bytes
// that are all zero make an empty one.
struct SlotItems {
  ItemTable table;
  std::size_t marked = 0;
  UnixMillis earliest = 0;  // No marked item has a deadline before this.
};

// The result of looking a key up, whether or not it was found. Changes made through it keep it valid; any
// other insertion or removal in the slot does not.
struct Handle {
  Slot slot;
  std::string_view key;
  std::uint64_t hash;
  Item* item;              // Null if the key is absent.
  ItemTable::Place place;  // Not set by an insertion.
};

class Store {
 public:
  // What an open snapshot cursor has to know. Like the stream, it hears of a request that can be undone only
  // once that is committed.
  class Observer {
   public:
    virtual ~Observer() = default;
    // Between its steps, so that the object must not move.
    virtual bool reads(const Object& /*object*/) const { return false; }
    virtual void object_leaving(const Object* object) = 0;  // One that the same request made may be gone.
    virtual void slot_leaving(Slot slot) = 0;
    // `to` got its value from `from`, by an effect that does not spell the value out. An object that has
    // `moved` does not count as leaving.
    virtual void value_passed(Slot slot, std::string_view from, std::string_view to, bool moved) = 0;
  };

  Store();
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  ~Store();

  SlotItems& slot(Slot slot) { return slots_[slot]; }
  const SlotItems& slot(Slot slot) const { return slots_[slot]; }

  sessions::SessionTable& sessions() { return sessions_; }
  const sessions::SessionTable& sessions() const { return sessions_; }
  messaging::Ledger& ledger() { return ledger_; }
  const messaging::Ledger& ledger() const { return ledger_; }

  Handle locate(Slot slot, std::string_view key, std::uint64_t hash) const {
    const ItemTable::Place place = slots_[slot].table.locate(key, hash);
    return {slot, key, hash, place ? place.node() : nullptr, place};
  }
  Handle locate(Slot slot, std::string_view key) const { return locate(slot, key, hash_key(key)); }

  // These create the key or replace its value. The payload must not lie in the item that it replaces.
  void put(Handle& handle, Type type, UnixMillis deadline, std::string_view payload);
  Object& put(Handle& handle, UnixMillis deadline, std::unique_ptr<Object> object);
  // Replaces `removed` bytes at `offset` of an unboxed payload with a gap of `added` bytes, and returns it.
  char* splice(Handle& handle, std::size_t offset, std::size_t removed, std::size_t added);
  void set_deadline(Handle& handle, UnixMillis deadline);
  // Call this when a part of the key's object has been given a deadline.
  void note_deadlines(Handle& handle);
  void erase(Handle& handle);
  // Both replace `to`, which differs from `from`. If `from` is absent, `to` ends up absent.
  void rename(Slot slot, std::string_view from, std::string_view to);
  void copy(Slot slot, std::string_view from, std::string_view to);
  void drop(Slot slot);

  // Null unless changes are being logged. Call Undo::save before writing into an item's payload.
  Undo* undo() const { return undo_; }

  // Large values and dropped slots are freed later, by this. Returns true if there is more to free.
  bool free_step(std::size_t budget);
  // Frees as much as the heap has grown since the last call, so that values that are replaced over and over
  // cannot pile up.
  void free_in_pace();
  bool has_garbage() const { return !dead_objects_.empty() || !dead_tables_.empty(); }

  bool is_being_read(const Object& object) const {
    return std::ranges::any_of(observers_, [&](const Observer* observer) { return observer->reads(object); });
  }
  void add_observer(Observer* observer) { observers_.push_back(observer); }
  void remove_observer(Observer* observer) { std::erase(observers_, observer); }

 private:
  friend Undo;

  void put(Handle& handle, const Item::Shape& shape, const void* payload);
  void install(Handle& handle, Item* item);
  ItemTable::Place place_of(Handle& handle) const;
  void unlink(Handle& handle);
  template <typename Tell>
  void announce(Tell tell);
  void announce_leaving(const Item& item);
  void announce_passed(Slot slot, std::string_view from, std::string_view to, bool moved);
  void discard(Object& object);

  // Fresh zeroed memory, so that only the slots that a node uses become resident.
  SlotItems* const slots_;
  std::deque<std::unique_ptr<Object>> dead_objects_;
  std::deque<ItemTable> dead_tables_;
  std::size_t heap_when_freed_ = heap.used_bytes();
  std::size_t pinned_when_freed_ = bytes_ever_pinned;
  std::vector<Observer*> observers_;
  Undo* undo_ = nullptr;
  sessions::SessionTable sessions_;
  messaging::Ledger ledger_;
};

}  // namespace quorate::keyspace
