#include "keyspace/list/chunk.h"

#include <algorithm>
#include <cstring>

#include "keyspace/heap/mover.h"
#include "keyspace/memory.h"

namespace quorate::keyspace {
namespace {

constexpr std::size_t kMaxSpare = 1024;

}  // namespace

Chunk::~Chunk() {
  if (block_ != nullptr && --block_->references == 0) deallocate(block_, sizeof(Block) + block_->capacity);
}

std::size_t Chunk::offset_of(std::size_t index) const {
  const bool from_front = index <= count_ / 2;
  std::size_t offset = from_front ? 0 : size_;
  for (std::size_t steps = from_front ? index : count_ - index; steps > 0; --steps) {
    offset = from_front ? after(offset) : before(offset);
  }
  return offset;
}

void Chunk::insert(std::size_t offset, std::string_view element) {
  const std::size_t size = framed_size(element.size());
  char* frame = splice(offset, offset, size);
  frame[0] = frame[size - 1] = static_cast<char>(std::min(element.size(), kLongMark));
  if (element.size() >= kLongMark) {
    store<std::uint32_t>(frame + 1, element.size());
    store<std::uint32_t>(frame + size - 5, element.size());
  }
  element.copy(frame + (size - element.size()) / 2, element.size());
  ++count_;
}

void Chunk::erase(std::size_t from, std::size_t to, std::uint32_t count) {
  splice(from, to, 0);
  count_ -= count;
}

void Chunk::append(const Chunk& other, std::size_t from, std::size_t to, std::uint32_t count) {
  std::memcpy(splice(size_, size_, to - from), other.data() + from, to - from);
  count_ += count;
}

// Replaces the bytes between two offsets by `room` bytes for the caller to fill, moving the shorter side.
char* Chunk::splice(std::size_t from, std::size_t to, std::size_t room) {
  const std::size_t tail = size_ - to;
  const std::size_t size = from + room + tail;
  const bool at_front = from < tail;
  const bool reusable = block_ != nullptr && block_->references == 1 && block_->capacity <= 4 * size + 256;
  if (reusable && at_front && block_->start + size_ >= size) {
    const char* head = data();
    block_->start = block_->start + size_ - size;
    if (from > 0) std::memmove(data(), head, from);
  } else if (reusable && !at_front && block_->start + size <= block_->capacity) {
    if (tail > 0) std::memmove(data() + from + room, data() + to, tail);
  } else {
    const std::size_t wanted = size + (block_ == nullptr ? 0 : std::min(size / 4, kMaxSpare));
    const auto capacity = static_cast<std::uint32_t>(size_class(sizeof(Block) + wanted) - sizeof(Block));
    const auto start = static_cast<std::uint32_t>(at_front ? capacity - size : 0);
    Chunk old;
    old.block_ = std::exchange(block_, new (allocate(sizeof(Block) + capacity)) Block{1, capacity, start});
    if (from > 0) std::memcpy(data(), old.data(), from);
    if (tail > 0) std::memcpy(data() + from + room, old.data() + to, tail);
  }
  size_ = size;
  return data() + from;
}

void Chunk::relocate(Mover& mover) {
  mover.worked();
  if (mover.leaving(block_) && block_->references == 1)
    block_ = mover.move(block_, sizeof(Block) + block_->capacity);
}

}  // namespace quorate::keyspace
