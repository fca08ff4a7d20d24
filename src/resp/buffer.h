// A growable run of bytes that can be written in place, which std::string allows only after zeroing them.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <string_view>
#include <utility>

namespace quorate::resp {

class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    swap(other);
    return *this;
  }
  ~Buffer() { std::free(begin_); }

  char* data() { return begin_; }
  const char* data() const { return begin_; }
  std::size_t size() const { return end_ - begin_; }
  std::size_t capacity() const { return limit_ - begin_; }
  bool empty() const { return end_ == begin_; }
  std::string_view view() const { return {begin_, size()}; }

  // Writing in place: fill up to spare() bytes at end(), then pass the new end to commit().
  std::size_t spare() const { return limit_ - end_; }
  char* end() { return end_; }
  void commit(char* new_end) { end_ = new_end; }
  // It grows beyond `most` only as far as it must.
  char* room(std::size_t bytes, std::size_t most = SIZE_MAX) {
    if (spare() < bytes) grow(bytes, most);
    return end_;
  }

  // `bytes` must not point into this buffer, here and in replace().
  void append(std::string_view bytes) {
    if (bytes.empty()) return;
    std::memcpy(room(bytes.size()), bytes.data(), bytes.size());
    end_ += bytes.size();
  }
  void replace(std::size_t offset, std::size_t count, std::string_view bytes);
  void erase_front(std::size_t count) { replace(0, count, {}); }
  void truncate(std::size_t new_size) { end_ = begin_ + new_size; }
  // The same, and frees the memory of a large part that is cut off.
  void take_back(std::size_t new_size);
  void clear() { end_ = begin_; }
  void release() { Buffer().swap(*this); }  // Empties it and frees its memory.

  void swap(Buffer& other) noexcept {
    std::swap(begin_, other.begin_);
    std::swap(end_, other.end_);
    std::swap(limit_, other.limit_);
  }

 private:
  void grow(std::size_t bytes, std::size_t most);

  char* begin_ = nullptr;
  char* end_ = nullptr;
  char* limit_ = nullptr;
};

}  // namespace quorate::resp
