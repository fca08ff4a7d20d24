#include "base/codec.h"

namespace quorate::codec_detail {

void close_struct(std::string& bytes, std::size_t start) {
  const std::size_t size = bytes.size() - start - 1;
  if (size < 0x80) {
    bytes[start] = static_cast<char>(size);
  } else {
    bytes.replace(start, 1, encoded(size));
  }
}

}  // namespace quorate::codec_detail
