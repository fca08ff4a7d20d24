#include "resp/buffer.h"

#include <algorithm>

#include "base/check.h"

namespace quorate::resp {

void Buffer::grow(std::size_t bytes, std::size_t most) {
  constexpr std::size_t kSmallest = 256;
  const std::size_t used = size();
  const std::size_t wanted = std::max({used + bytes, std::min(2 * capacity(), most), kSmallest});
  begin_ = static_cast<char*>(std::realloc(begin_, wanted));
  QUORATE_CHECK(begin_ != nullptr);
  end_ = begin_ + used;
  limit_ = begin_ + wanted;
}

void Buffer::take_back(std::size_t new_size) {
  constexpr std::size_t kMostSpare = 1 << 20;
  truncate(new_size);
  if (spare() <= std::max(kMostSpare, size())) return;
  Buffer smaller;
  smaller.append(view());
  swap(smaller);
}

void Buffer::replace(std::size_t offset, std::size_t count, std::string_view bytes) {
  QUORATE_CHECK(offset + count <= size());
  if (bytes.size() > count) room(bytes.size() - count);
  const std::size_t tail = size() - offset - count;
  char* const at = begin_ + offset;
  if (tail > 0) std::memmove(at + bytes.size(), at + count, tail);
  std::copy(bytes.begin(), bytes.end(), at);
  end_ = at + bytes.size() + tail;
}

}  // namespace quorate::resp
