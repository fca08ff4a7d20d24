#include "keyspace/list/chunk_list.h"

#include <algorithm>

#include "keyspace/heap/mover.h"
#include "keyspace/work.h"

namespace quorate::keyspace {

ChunkList::Iterator ChunkList::at(std::size_t index) const {
  const Chunk* chunk = &chunks().front();
  if (index < size_ / 2) {
    for (; index >= chunk->count(); ++chunk) index -= chunk->count();
  } else {
    std::size_t from_back = size_ - index;
    for (chunk = &chunks().back(); from_back > chunk->count(); --chunk) from_back -= chunk->count();
    index = chunk->count() - from_back;
  }
  return {chunks().data(), chunk, chunk->offset_of(index)};
}

bool ChunkList::warm(unsigned step) const {
  if (size_ == 0) return false;
  for (const Chunk* chunk : {&chunks().front(), &chunks().back()}) {
    step == 0 ? prefetch(chunk) : chunk->warm(step == 2);
  }
  return step < 2;
}

void ChunkList::push(End end, std::string_view element) {
  const std::size_t framed = Chunk::framed_size(element.size());
  if (size_ == 0 || slots_[slot_at(end)].size() + framed > kChunkSize) add_chunk(end);
  Chunk& chunk = slots_[slot_at(end)];
  chunk.insert(end == End::kFront ? 0 : chunk.size(), element);
  ++size_;
  bytes_ += framed;
}

void ChunkList::pop(End end, std::size_t count) {
  while (count > 0 && count >= slots_[slot_at(end)].count()) {
    count -= slots_[slot_at(end)].count();
    drop_chunk(end);
  }
  if (count == 0) return;
  Chunk& chunk = slots_[slot_at(end)];
  const std::size_t from = end == End::kFront ? 0 : chunk.offset_of(chunk.count() - count);
  const std::size_t to = end == End::kFront ? chunk.offset_of(count) : chunk.size();
  chunk.erase(from, to, count);
  size_ -= count;
  bytes_ -= to - from;
}

void ChunkList::pass(End end, std::size_t count, ChunkList& to) {
  while (count > 0) {
    const Chunk& chunk = slots_[slot_at(end)];
    const std::size_t taken = std::min<std::size_t>(count, chunk.count());
    if (taken == chunk.count() && chunk.size() > kChunkSize / 2) {
      to.add_chunk(opposite(end));
      to.slots_[to.slot_at(opposite(end))] = chunk;
      to.size_ += taken;
      to.bytes_ += chunk.size();
    } else {
      Iterator element = at(end);
      for (std::size_t left = taken; left > 0; --left, element.step_towards(opposite(end)))
        to.push(opposite(end), *element);
    }
    pop(end, taken);
    count -= taken;
  }
}

void ChunkList::insert(std::size_t index, std::string_view element) {
  if (index == size_) return push(End::kBack, element);
  hidden_work += chunks().size() / 8;
  const Iterator place = at(index);
  const std::size_t slot = place.chunk_ - slots_.data();
  slots_[slot].insert(place.offset_, element);
  ++size_;
  bytes_ += Chunk::framed_size(element.size());
  split_if_large(slot);
}

void ChunkList::replace(std::size_t index, std::string_view element) {
  hidden_work += std::min({index, size_ - index, chunks().size()}) / 8;
  const Iterator place = at(index);
  const std::size_t slot = place.chunk_ - slots_.data();
  Chunk& chunk = slots_[slot];
  bytes_ -= chunk.size();
  chunk.erase(place.offset_, chunk.after(place.offset_), 1);
  chunk.insert(place.offset_, element);
  bytes_ += chunk.size();
  split_if_large(slot);
}

void ChunkList::erase(std::size_t index) {
  const Iterator place = at(index);
  const std::size_t slot = place.chunk_ - slots_.data();
  --size_;
  bytes_ -= Chunk::framed_size((*place).size());
  slots_[slot].erase(place.offset_, slots_[slot].after(place.offset_), 1);
  merge_small_chunks(slot, slot);
}

std::size_t ChunkList::remove(std::string_view element, End from, std::size_t limit,
                              absl::FunctionRef<void(std::size_t)> removing) {
  const bool forward = from == End::kFront;
  std::size_t removed = 0;
  std::size_t passed = 0;
  std::size_t first_changed = SIZE_MAX;
  std::size_t last_changed = 0;
  for (std::size_t visited = 0; visited < chunks().size() && removed < limit; ++visited) {
    const std::size_t slot = forward ? first_ + visited : slots_.size() - 1 - visited;
    Chunk& chunk = slots_[slot];
    std::size_t offset = forward ? 0 : chunk.size();
    for (std::size_t left = chunk.count(); left > 0 && removed < limit; --left) {
      if (!forward) offset = chunk.before(offset);
      if (chunk.element_at(offset) == element) {
        chunk.erase(offset, chunk.after(offset), 1);
        ++removed;
        removing(passed);
        first_changed = std::min(first_changed, slot);
        last_changed = std::max(last_changed, slot);
      } else {
        ++passed;
        if (forward) offset = chunk.after(offset);
      }
    }
  }
  size_ -= removed;
  bytes_ -= removed * Chunk::framed_size(element.size());
  if (removed == 0) return 0;
  hidden_work += passed + removed;
  merge_small_chunks(first_changed, last_changed);
  return removed;
}

bool ChunkList::dismantle(std::size_t& budget) {
  for (; budget > 0 && size_ > 0; --budget) drop_chunk(End::kBack);
  return size_ == 0;
}

void ChunkList::add_chunk(End end) {
  if (end == End::kBack || size_ == 0) return static_cast<void>(slots_.emplace_back());
  if (first_ == 0) {
    first_ = slots_.size() / 2 + 1;
    slots_.insert(slots_.begin(), first_, Chunk());
  }
  --first_;
}

void ChunkList::drop_chunk(End end) {
  const Chunk dropped = std::move(slots_[slot_at(end)]);
  size_ -= dropped.count();
  bytes_ -= dropped.size();
  end == End::kFront ? static_cast<void>(++first_) : slots_.pop_back();
  if (first_ > 2 * chunks().size()) {
    slots_.erase(slots_.begin(), slots_.begin() + std::exchange(first_, 0));
    slots_.shrink_to_fit();
  }
}

void ChunkList::split_if_large(std::size_t slot) {
  Chunk& chunk = slots_[slot];
  if (chunk.size() <= kChunkSize || chunk.count() == 1) return;
  const std::uint32_t moved = chunk.count() / 2;
  const std::size_t middle = chunk.offset_of(chunk.count() - moved);
  Chunk back;
  back.append(chunk, middle, chunk.size(), moved);
  chunk.erase(middle, chunk.size(), moved);
  slots_.insert(slots_.begin() + slot + 1, std::move(back));
  split_if_large(slot + 1);
  split_if_large(slot);
}

// Also removes the empty ones among them.
void ChunkList::merge_small_chunks(std::size_t first_slot, std::size_t last_slot) {
  std::size_t kept = first_slot;
  for (std::size_t slot = first_slot; slot <= last_slot; ++slot) {
    Chunk chunk = std::move(slots_[slot]);
    if (chunk.count() == 0) continue;
    if (kept > first_ && slots_[kept - 1].size() + chunk.size() <= kChunkSize / 2) {
      slots_[kept - 1].append(chunk, 0, chunk.size(), chunk.count());
    } else {
      slots_[kept++] = std::move(chunk);
    }
  }
  slots_.erase(slots_.begin() + kept, slots_.begin() + last_slot + 1);
}

std::size_t ChunkList::relocate(Mover& mover, std::size_t cursor) {
  if (cursor == 0 && slots_.capacity() > 1 && mover.leaving(slots_.data())) slots_ = decltype(slots_)(slots_);
  for (cursor = std::max(cursor, first_); cursor < slots_.size();) {
    slots_[cursor++].relocate(mover);
    if (mover.tired() && cursor < slots_.size()) return cursor;
  }
  return 0;
}

}  // namespace quorate::keyspace
