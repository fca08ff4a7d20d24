#include "keyspace/undo.h"

#include <algorithm>

namespace quorate::keyspace {

void Undo::open(const Allowance* allowance) {
  store_.undo_ = this;
  allowance_ = allowance;
  own_bytes_ = 0;
  data_bytes_before_ = allocated_bytes;
}

bool Undo::has_data_grown() const {
  std::size_t to_be_freed = 0;
  for (const Object* object : left_) to_be_freed += object->bytes();
  for (const Object* bin : bins_) to_be_freed += bin->bytes();
  const bool drops_keys =
      std::ranges::any_of(dropped_, [](const auto& slot) { return slot.second.table.size() > 0; });
  return !drops_keys && allocated_bytes > data_bytes_before_ + to_be_freed;
}

std::string_view Undo::keep(std::string_view bytes) {
  own_bytes_ += bytes.size();
  char* const copy = static_cast<char*>(arena_.allocate(bytes.size() + 1, 1));
  return {copy, copy_bytes(copy, bytes)};
}

void Undo::save(const Handle& handle) {
  HashTable<Saved>& table = saved_[handle.slot == kLibrarySlot];
  if (dropped_.contains(handle.slot) || table.locate(handle.key, handle.hash)) return;
  Saved saved{.slot = handle.slot};
  if (handle.item != nullptr) {
    const std::string_view image = keep({reinterpret_cast<const char*>(handle.item), handle.item->size()});
    saved.image = reinterpret_cast<const Item*>(image.data());
  }
  saved.name = saved.image != nullptr ? saved.image->key() : keep(handle.key);
  const std::size_t before = allocated_bytes;
  table.insert(place(saved), handle.hash);
  data_bytes_before_ += allocated_bytes - before;
}

bool Undo::take(Object& object) {
  if (arrived_.erase(&object) != 0) return false;
  left_.push_back(&object);
  return true;
}

bool Undo::take(Slot slot, SlotItems& items) {
  if (dropped_.try_emplace(slot, std::move(items)).second) return true;
  // Dropped again: all that it holds is new, and goes the usual way.
  items.table.for_each([&](const Item* item) {
    if (item->boxed()) arrived_.erase(&item->object());
  });
  return false;
}

void Undo::commit() {
  store_.undo_ = nullptr;
  for (const Step& step : at_commit_) step.run(step.self);
  for (Object* object : left_) store_.discard(*object);
  for (auto& [slot, items] : dropped_) store_.dead_tables_.push_back(std::move(items.table));
  close();
}

// Items go back after their objects, because a table's marks follow the deadlines inside those.
void Undo::roll_back() {
  for (std::size_t step = steps_.size(); step-- > 0;) steps_[step].run(steps_[step].self);
  // With none known to be new, no object is freed until all the items are back.
  const auto arrived = std::exchange(arrived_, {});
  for (auto& [slot, items] : dropped_) restore(slot, items);
  dropped_.clear();
  for (const HashTable<Saved>& table : saved_) table.for_each([&](const Saved* saved) { restore(*saved); });
  store_.undo_ = nullptr;
  for (const Object* object : arrived) store_.discard(const_cast<Object&>(*object));
  close();
}

void Undo::restore(const Saved& saved) {
  Handle handle = store_.locate(saved.slot, saved.key());
  if (saved.image == nullptr) return store_.erase(handle);
  store_.put(handle, saved.image->shape(), saved.image->payload().data());
}

void Undo::restore(Slot slot, SlotItems& items) {
  store_.slot(slot).table.drain(Item::destroy);
  store_.slot(slot) = std::move(items);
}

void Undo::close() {
  constexpr std::size_t kMaxKeptSteps = 4096;
  for (HashTable<Saved>& table : saved_) table.drain([](const Saved*) {});
  for (std::vector<Step>* steps : {&steps_, &at_commit_}) {
    steps->clear();
    if (steps->capacity() > kMaxKeptSteps) steps->shrink_to_fit();
  }
  if (!arrived_.empty()) arrived_.clear();
  left_.clear();
  for (Object* bin : std::exchange(bins_, {})) store_.discard(*bin);
  dropped_.clear();
  arena_.release();
}

}  // namespace quorate::keyspace
