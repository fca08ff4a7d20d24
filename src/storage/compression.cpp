#include "storage/compression.h"

#include "base/check.h"

namespace quorate::storage {
namespace {

constexpr int kQuickLevel = 1;

// Makes sure that `out`, which lies in `buffer`, has room for more.
void make_room(std::string& buffer, ZSTD_outBuffer& out) {
  if (out.pos == buffer.size()) buffer.resize(buffer.size() + buffer.size() / 2 + ZSTD_BLOCKSIZE_MAX);
  out = {buffer.data(), buffer.size(), out.pos};
}

}  // namespace

Compressor::Compressor() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  QUORATE_CHECK(context_ != nullptr);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kQuickLevel);
}

std::string_view Compressor::next(std::string_view piece) {
  ZSTD_inBuffer in{piece.data(), piece.size()};
  ZSTD_outBuffer out{};
  for (std::size_t left = 1; left != 0;) {
    make_room(out_, out);
    left = ZSTD_compressStream2(context_.get(), &out, &in, ZSTD_e_flush);
    QUORATE_CHECK(!ZSTD_isError(left));
  }
  return {out_.data(), out.pos};
}

Decompressor::Decompressor() : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  QUORATE_CHECK(context_ != nullptr);
}

std::optional<std::string_view> Decompressor::next(std::string_view bytes) {
  ZSTD_inBuffer in{bytes.data(), bytes.size()};
  ZSTD_outBuffer out{};
  while (in.pos < in.size || out.pos == out.size) {
    make_room(out_, out);
    if (ZSTD_isError(ZSTD_decompressStream(context_.get(), &out, &in))) return std::nullopt;
  }
  return std::string_view(out_.data(), out.pos);
}

}  // namespace quorate::storage
