// Each compressed piece of a snapshot is a Zstandard frame, so that threads can share the work. Up to release
// 0.2.1 all of them were one frame, which was flushed after each. That release reads both forms.
#pragma once

#include <zstd.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace quorate::storage {

// Added to the position of a snapshot's block that holds such a piece.
inline constexpr std::uint64_t kCompressedBlock = 1ULL << 63;

class Compressor {
 public:
  Compressor();
  // Valid until the next call.
  std::string_view frame_of(std::string_view piece);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_;
  std::string out_;
};

bool is_whole_frame(std::string_view bytes);

class Decompressor {
 public:
  Decompressor();
  // Takes a frame, or the next part of one, and puts its piece at `at` in `buffer`, which only ever grows.
  // Returns where the piece ends, or none if the bytes are malformed.
  std::optional<std::size_t> next(std::string_view bytes, std::string& buffer, std::size_t at);

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_;
  bool failed_ = false;  // Zstandard allows no further call then.
};

}  // namespace quorate::storage
