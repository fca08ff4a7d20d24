// A run of list elements in one allocation. Copies share the bytes until one of them changes.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace quorate::keyspace {

class Mover;

// An element is framed by its length on both sides, so it can be read in either direction: one byte, or from
// kLongMark up that mark on the outside and four bytes within. Offsets count bytes from the first frame.
// The reference count is not atomic, so all copies stay on one thread.
class Chunk {
 public:
  Chunk() = default;
  Chunk(const Chunk& other) : block_(other.block_), count_(other.count_), size_(other.size_) {
    if (block_ != nullptr) ++block_->references;
  }
  Chunk(Chunk&& other) noexcept { swap(other); }
  Chunk& operator=(Chunk other) noexcept {
    swap(other);
    return *this;
  }
  ~Chunk();

  static std::size_t framed_size(std::size_t size) { return size + (size < kLongMark ? 2 : 10); }

  std::uint32_t count() const { return count_; }
  std::uint32_t size() const { return size_; }
  std::string_view element_at(std::size_t offset) const {
    const char* frame = data() + offset;
    const auto mark = static_cast<std::uint8_t>(*frame);
    return mark < kLongMark ? std::string_view(frame + 1, mark)
                            : std::string_view(frame + 5, load<std::uint32_t>(frame + 1));
  }
  std::size_t after(std::size_t offset) const { return offset + framed_size(element_at(offset).size()); }
  std::size_t before(std::size_t offset) const {
    const char* frame_end = data() + offset;
    const auto mark = static_cast<std::uint8_t>(frame_end[-1]);
    return offset - framed_size(mark < kLongMark ? mark : load<std::uint32_t>(frame_end - 5));
  }
  std::size_t offset_of(std::size_t index) const;
  // Starts to load the header, or the first and last elements, which takes the header.
  void warm(bool ends) const { ends ? (prefetch(data()), prefetch(data() + size_)) : prefetch(block_); }

  // `element` must not point into this chunk.
  void insert(std::size_t offset, std::string_view element);
  void erase(std::size_t from, std::size_t to, std::uint32_t count);
  // Adds `count` elements, those between two offsets of another chunk.
  void append(const Chunk& other, std::size_t from, std::size_t to, std::uint32_t count);
  void relocate(Mover& mover);  // Unless it is shared.

 private:
  static constexpr std::size_t kLongMark = 255;

  struct Block {
    std::uint32_t references;
    std::uint32_t capacity;
    std::uint32_t start;  // Free room before the first frame.
  };

  char* data() const { return reinterpret_cast<char*>(block_ + 1) + block_->start; }
  void swap(Chunk& other) noexcept {
    std::swap(block_, other.block_);
    std::swap(count_, other.count_);
    std::swap(size_, other.size_);
  }
  char* splice(std::size_t from, std::size_t to, std::size_t room);

  Block* block_ = nullptr;
  std::uint32_t count_ = 0;
  std::uint32_t size_ = 0;
};

}  // namespace quorate::keyspace
