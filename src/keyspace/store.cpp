#include "keyspace/store.h"

#include <cstdlib>

#include "base/check.h"
#include "keyspace/apply.h"
#include "keyspace/undo.h"
#include "keyspace/work.h"

namespace quorate::keyspace {
namespace {

// A value that takes more than this many frees goes to the queue.
constexpr std::size_t kFreeAtOnce = 32;

}  // namespace

Store::Store() : slots_(static_cast<SlotItems*>(std::calloc(kLibrarySlot + 1, sizeof(SlotItems)))) {
  QUORATE_CHECK(slots_ != nullptr);
}

Store::~Store() {
  QUORATE_CHECK(observers_.empty());
  for (Slot slot = 0; slot <= kLibrarySlot; ++slot) drop(slot);
  while (free_step(SIZE_MAX)) {
  }
  std::free(slots_);
}

template <typename Tell>
void Store::announce(Tell tell) {
  if (observers_.empty()) return;
  const auto tell_all = [this, tell] {
    for (Observer* observer : observers_) tell(*observer);
  };
  undo_ != nullptr ? undo_->at_commit(tell_all) : tell_all();
}

void Store::put(Handle& handle, Type type, UnixMillis deadline, std::string_view payload) {
  put(handle, {type, false, deadline, handle.key, payload.size()}, payload.data());
}

Object& Store::put(Handle& handle, UnixMillis deadline, std::unique_ptr<Object> object) {
  Object* const pointer = object.release();
  if (undo_ != nullptr) undo_->note_arrival(*pointer);
  put(handle, {pointer->type(), true, deadline, handle.key, sizeof(void*)}, &pointer);
  return *pointer;
}

void Store::put(Handle& handle, const Item::Shape& shape, const void* payload) {
  if (undo_ != nullptr) undo_->save(handle);
  Item* const old = handle.item;
  if (old != nullptr && old->boxed()) {
    announce_leaving(*old);
    discard(old->object());
  }
  const bool fits = old != nullptr && size_class(old->size()) == size_class(shape.size());
  Item* const item = fits ? Item::format(old, shape) : Item::create(shape);
  if (shape.payload_size != 0) std::memcpy(item->payload_data(), payload, shape.payload_size);
  install(handle, item);
}

char* Store::splice(Handle& handle, std::size_t offset, std::size_t removed, std::size_t added) {
  if (undo_ != nullptr) undo_->save(handle);
  Item* const old = handle.item;
  if (removed == added) return old->payload_data() + offset;
  const std::string_view payload = old->payload();
  Item::Shape shape = old->shape();
  shape.payload_size += added - removed;
  const bool fits = shape.size() - shape.payload_size == old->size() - payload.size() &&
                    size_class(shape.size()) == size_class(old->size());
  Item* const item = fits ? Item::format(old, shape) : Item::create(shape);
  char* const gap = item->payload_data() + offset;
  std::memmove(gap + added, payload.data() + offset + removed, payload.size() - offset - removed);
  if (!fits) {
    std::memcpy(item->payload_data(), payload.data(), offset);
    install(handle, item);
  }
  return gap;
}

void Store::set_deadline(Handle& handle, UnixMillis deadline) {
  if (undo_ != nullptr) undo_->save(handle);
  Item* const old = handle.item;
  Item::Shape shape = old->shape();
  shape.deadline = deadline;
  const bool fits = shape.size() == old->size();
  Item* const item = fits ? Item::format(old, shape) : Item::create(shape);
  if (!fits) std::memcpy(item->payload_data(), old->payload().data(), shape.payload_size);
  install(handle, item);
}

void Store::note_deadlines(Handle& handle) {
  if (undo_ != nullptr) undo_->save(handle);
  install(handle, handle.item);
}

// Makes `item` the key's, and frees the bytes of any other that was.
void Store::install(Handle& handle, Item* item) {
  SlotItems& items = slots_[handle.slot];
  const UnixMillis deadline = item->next_deadline();
  const bool mark = deadline != kNoDeadline;
  if (mark) items.earliest = items.marked++ == 0 ? deadline : std::min(items.earliest, deadline);
  if (handle.item == nullptr) {
    items.table.insert(item, handle.hash, mark);
  } else {
    const ItemTable::Place place = place_of(handle);
    items.marked -= place.marked();
    // Skipping the write leaves the bucket's cache line clean.
    if (item != handle.item || mark != place.marked()) place.replace(item, mark);
    if (item != handle.item) Item::destroy(handle.item);
  }
  handle.item = item;
}

ItemTable::Place Store::place_of(Handle& handle) const {
  if (!handle.place) handle.place = slots_[handle.slot].table.locate(handle.key, handle.hash);
  return handle.place;
}

// Removes the item, but not its object.
void Store::unlink(Handle& handle) {
  if (undo_ != nullptr) undo_->save(handle);
  SlotItems& items = slots_[handle.slot];
  const ItemTable::Place place = place_of(handle);
  items.marked -= place.marked();
  items.table.erase(place, handle.hash);
  Item::destroy(handle.item);
  handle.item = nullptr;
  handle.place = {};
}

void Store::erase(Handle& handle) {
  if (handle.item == nullptr) return;
  Object* const object = handle.item->boxed() ? &handle.item->object() : nullptr;
  announce_leaving(*handle.item);
  unlink(handle);
  if (object != nullptr) discard(*object);
}

void Store::rename(Slot slot, std::string_view from, std::string_view to) {
  const Item* const source = locate(slot, from).item;
  Handle target = locate(slot, to);
  if (source == nullptr) {
    erase(target);
  } else {
    Item::Shape shape = source->shape();
    shape.key = to;
    put(target, shape, source->payload().data());
    Handle old = locate(slot, from);
    unlink(old);
  }
  announce_passed(slot, from, to, true);
}

void Store::copy(Slot slot, std::string_view from, std::string_view to) {
  const Item* const source = locate(slot, from).item;
  Handle target = locate(slot, to);
  if (source == nullptr) {
    erase(target);
  } else if (source->boxed()) {
    hidden_work += source->object().bytes();
    put(target, source->deadline(), clone(source->object()));
  } else {
    put(target, source->type(), source->deadline(), source->payload());
  }
  announce_passed(slot, from, to, false);
  free_in_pace();
}

void Store::drop(Slot slot) {
  SlotItems& items = slots_[slot];
  if (items.table.empty()) return;
  announce([slot](Observer& observer) { observer.slot_leaving(slot); });
  if (undo_ == nullptr || !undo_->take(slot, items)) dead_tables_.push_back(std::move(items.table));
  items = {};
}

void Store::announce_leaving(const Item& item) {
  if (!item.boxed()) return;
  announce([object = &item.object()](Observer& observer) { observer.object_leaving(object); });
}

void Store::announce_passed(Slot slot, std::string_view from, std::string_view to, bool moved) {
  if (undo_ != nullptr && !observers_.empty()) {
    from = undo_->keep(from);
    to = undo_->keep(to);
  }
  announce([=](Observer& observer) { observer.value_passed(slot, from, to, moved); });
}

void Store::discard(Object& object) {
  if (undo_ != nullptr && undo_->take(object)) return;
  std::unique_ptr<Object> owned(&object);
  std::size_t budget = kFreeAtOnce;
  if (!owned->free_step(budget)) dead_objects_.push_back(std::move(owned));
}

void Store::free_in_pace() {
  const std::size_t grown = heap.used_bytes() - std::min(heap_when_freed_, heap.used_bytes()) +
                            bytes_ever_pinned - std::exchange(pinned_when_freed_, bytes_ever_pinned);
  const std::size_t before = allocated_bytes;
  while (allocated_bytes + grown > before && free_step(kFreeAtOnce)) continue;
  heap_when_freed_ = heap.used_bytes();
}

bool Store::free_step(std::size_t budget) {
  while (budget != 0 && has_garbage()) {
    if (!dead_objects_.empty()) {
      if (!dead_objects_.front()->free_step(budget)) break;
      dead_objects_.pop_front();
    } else {
      std::size_t items = std::min(budget, kFreeAtOnce);
      budget -= items;
      const bool empty = dead_tables_.front().drain(items, [&](Item* item) {
        if (item->boxed()) dead_objects_.emplace_back(&item->object());
        Item::destroy(item);
      });
      budget += items;
      if (empty) dead_tables_.pop_front();
    }
    if (budget != 0) --budget;
  }
  return has_garbage();
}

}  // namespace quorate::keyspace
