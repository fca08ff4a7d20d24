// A sequence of strings, kept in chunks of a few kilobytes.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "keyspace/list/chunk.h"
#include "keyspace/memory.h"

namespace quorate::keyspace {

enum class End : std::uint8_t { kFront = 0, kBack = 1 };
constexpr End opposite(End end) { return end == End::kFront ? End::kBack : End::kFront; }

// A copy shares the chunks, so it costs one step a chunk and freezes the contents.
// Indexes must be in range, and no new element may point into the list.
class ChunkList {
 public:
  // Valid until the list changes. It may move one step past either end, and then is not to be read.
  class Iterator {
   public:
    std::string_view operator*() const { return chunk_->element_at(offset_); }
    void step_towards(End end) {
      if (end == End::kBack) {
        offset_ = chunk_->after(offset_);
        if (offset_ == chunk_->size()) ++chunk_, offset_ = 0;
      } else if (offset_ > 0 || chunk_ != first_) {
        if (offset_ == 0) offset_ = (--chunk_)->size();
        offset_ = chunk_->before(offset_);
      }
    }

   private:
    friend ChunkList;
    Iterator(const Chunk* first, const Chunk* chunk, std::size_t offset)
        : first_(first), chunk_(chunk), offset_(offset) {}

    const Chunk* first_;
    const Chunk* chunk_;
    std::size_t offset_;
  };

  std::size_t size() const { return size_; }
  std::size_t bytes() const { return bytes_; }
  bool one_chunk() const { return chunks().size() <= 1; }
  Iterator at(std::size_t index) const;
  Iterator at(End end) const { return at(end == End::kFront ? 0 : size_ - 1); }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Chunk& chunk : chunks()) {
      for (std::size_t offset = 0; offset < chunk.size(); offset = chunk.after(offset))
        visit(chunk.element_at(offset));
    }
  }

  // As Object::warm, for both ends.
  bool warm(unsigned step) const;

  void push(End end, std::string_view element);
  void pop(End end, std::size_t count);
  void insert(std::size_t index, std::string_view element);  // Before the element at `index`.
  void replace(std::size_t index, std::string_view element);
  void erase(std::size_t index);
  // Moves elements from that end to the opposite end of `to`, in order. Full chunks go as they are.
  void pass(End end, std::size_t count, ChunkList& to);
  // Removes the `limit` matches nearest to `from`, or all there are, and returns how many. `removing` gets
  // the number of elements that stay between each and that end.
  std::size_t remove(
      std::string_view element, End from, std::size_t limit,
      absl::FunctionRef<void(std::size_t)> removing = [](std::size_t) {});

  std::size_t relocate(Mover& mover, std::size_t cursor);  // As Object::relocate.
  // Frees chunks as Object::free_step does.
  bool dismantle(std::size_t& budget);

 private:
  static constexpr std::size_t kChunkSize = 8000;

  std::span<const Chunk> chunks() const { return {slots_.data() + first_, slots_.size() - first_}; }
  std::size_t slot_at(End end) const { return end == End::kFront ? first_ : slots_.size() - 1; }
  void add_chunk(End end);
  void drop_chunk(End end);
  void split_if_large(std::size_t slot);
  void merge_small_chunks(std::size_t first_slot, std::size_t last_slot);

  absl::InlinedVector<Chunk, 1, Allocator<Chunk>>
      slots_;  // Empty up to first_, so that the front grows as cheaply as the back.
  std::size_t first_ = 0;
  std::size_t size_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace quorate::keyspace
