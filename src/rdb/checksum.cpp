// CRC-64 with Jones's polynomial, reflected and starting from zero, sixteen bytes at a time.
#include <array>

#include "base/bytes.h"
#include "rdb/format.h"
#include "rdb/payload.h"

namespace quorate::rdb {
namespace {

constexpr std::uint64_t kPolynomial = 0x95ac9329ac4bc9b5;

// Row n gives the effect of a byte that has n more behind it.
constexpr auto kTables = [] {
  std::array<std::array<std::uint64_t, 256>, 16> tables{};
  for (std::uint64_t byte = 0; byte < 256; ++byte) {
    std::uint64_t crc = byte;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1 ? kPolynomial : 0);
      table[byte] = crc;
    }
  }
  return tables;
}();

std::uint64_t crc64(std::string_view bytes) {
  std::uint64_t crc = 0;
  for (; bytes.size() >= 16; bytes.remove_prefix(16)) {
    const std::uint64_t low = load<std::uint64_t>(bytes.data()) ^ crc;
    const auto high = load<std::uint64_t>(bytes.data() + 8);
    crc = 0;
#pragma GCC unroll 8
    for (int i = 0; i < 8; ++i)
      crc ^= kTables[15 - i][low >> 8 * i & 0xff] ^ kTables[7 - i][high >> 8 * i & 0xff];
  }
  for (const unsigned char byte : bytes) crc = kTables[0][(crc ^ byte) & 0xff] ^ crc >> 8;
  return crc;
}

}  // namespace

std::optional<unsigned> version_of(std::string_view payload) {
  if (payload.size() < kFooterBytes) return std::nullopt;
  if (load<std::uint64_t>(payload.end() - 8) != crc64(payload.substr(0, payload.size() - 8)))
    return std::nullopt;
  return load<std::uint16_t>(payload.end() - kFooterBytes);
}

void seal(std::string& body, unsigned version) {
  ByteWriter out(body);
  out.fixed(static_cast<std::uint16_t>(version));
  out.fixed(crc64(body));
}

}  // namespace quorate::rdb
