#include "storage/compression.h"

#include <algorithm>

#include "base/check.h"

namespace quorate::storage {
namespace {

constexpr int kQuickLevel = 1;

}  // namespace

Compressor::Compressor() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  QUORATE_CHECK(context_ != nullptr);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kQuickLevel);
}

std::string_view Compressor::frame_of(std::string_view piece) {
  out_.resize(std::max(out_.size(), ZSTD_compressBound(piece.size())));
  const std::size_t size =
      ZSTD_compress2(context_.get(), out_.data(), out_.size(), piece.data(), piece.size());
  QUORATE_CHECK(!ZSTD_isError(size));
  return {out_.data(), size};
}

bool is_whole_frame(std::string_view bytes) {
  return ZSTD_findFrameCompressedSize(bytes.data(), bytes.size()) == bytes.size();
}

Decompressor::Decompressor() : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  QUORATE_CHECK(context_ != nullptr);
}

std::optional<std::size_t> Decompressor::next(std::string_view bytes, std::string& buffer, std::size_t at) {
  ZSTD_inBuffer in{bytes.data(), bytes.size()};
  while (!failed_ && (in.pos < in.size || at == buffer.size())) {
    if (at == buffer.size()) buffer.resize(buffer.size() + buffer.size() / 2 + ZSTD_BLOCKSIZE_MAX);
    ZSTD_outBuffer out{buffer.data(), buffer.size(), at};
    failed_ = ZSTD_isError(ZSTD_decompressStream(context_.get(), &out, &in));
    at = out.pos;
  }
  return failed_ ? std::nullopt : std::optional(at);
}

}  // namespace quorate::storage
