// A snapshot's compressed pieces are one Zstandard stream, which is flushed after each of them.
#pragma once

#include <zstd.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace quorate::storage {

// Added to the position of a snapshot's block that holds such a piece.
inline constexpr std::uint64_t kCompressedBlock = 1ULL << 63;

// The results of both classes are valid until the next call.
class Compressor {
 public:
  Compressor();
  std::string_view next(std::string_view piece);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_;
  std::string out_;
};

class Decompressor {
 public:
  Decompressor();
  // None if the bytes are malformed.
  std::optional<std::string_view> next(std::string_view bytes);

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_;
  std::string out_;
};

}  // namespace quorate::storage
