#include "rdb/input.h"

#include "rdb/format.h"

namespace quorate::rdb {
namespace {

// The first bytes of strings that are not spelled out. Numbers take one, two or four more.
constexpr std::uint8_t kFirstNumber = 0xc0;
constexpr std::uint8_t kCompressed = 0xc3;
// LZF's longest copy is 264 bytes, and takes three.
constexpr std::uint64_t kMaxExpansion = 88;

void check_size(std::uint64_t bytes) {
  if (bytes > kMaxUnpackedBytes) throw Unsupported("takes over 1 GiB once it is unpacked");
}

}  // namespace

std::int64_t Cursor::signed_little_endian(unsigned bytes) {
  std::uint64_t number = 0;
  std::memcpy(&number, raw(bytes).data(), bytes);
  const unsigned unused = 64 - 8 * bytes;
  return static_cast<std::int64_t>(number << unused) >> unused;
}

std::uint64_t Cursor::big_endian(unsigned bytes) {
  std::uint64_t number = 0;
  for (const unsigned char next : raw(bytes)) number = number << 8 | next;
  return number;
}

std::uint64_t Input::length() {
  const std::uint8_t first = byte();
  if (first < 0x40) return first;
  if (first < 0x80) return (first & 0x3f) << 8 | byte();
  require(first == kLength32 || first == kLength64);
  return big_endian(first == kLength32 ? 4 : 8);
}

std::uint64_t Input::count() {
  const std::uint64_t things = length();
  require(things <= left());
  return things;
}

std::string_view Input::string() {
  if (peek() < kFirstNumber) return raw(length());
  const std::uint8_t form = byte();
  require(form <= kCompressed);
  return form == kCompressed ? decompress() : value.keep(signed_little_endian(1 << (form - kFirstNumber)));
}

void Input::charge(std::uint64_t bytes) {
  check_size(charged_ += bytes);
  allowance_.take(bytes);
}

// In LZF, a byte below 32 is followed by one more literal bytes than that. Any other starts a copy of earlier
// output: its top three bits, with a further byte if all are set, give the length, and the rest the distance.
std::string_view Input::decompress() {
  const std::uint64_t packed_size = length(), size = length();
  Cursor packed(raw(packed_size));
  require(size <= packed_size * kMaxExpansion);
  check_size(decompressed_ += size);
  allowance_.take(size);
  char* const out = value.allocate(size);
  std::size_t done = 0;
  while (packed.left() > 0) {
    const std::uint8_t control = packed.byte();
    if (control < 32) {
      require(control < size - done);
      done += packed.raw(control + 1).copy(out + done, control + 1);
      continue;
    }
    const std::size_t count = 2 + (control >> 5) + (control >> 5 == 7 ? packed.byte() : 0);
    const std::size_t distance = 1 + ((control & 31) << 8 | packed.byte());
    require(distance <= done && count <= size - done);
    // The copy may overlap its source, which then repeats.
    const char* const from = out + done - distance;
    for (const std::size_t end = done + count; done < end;) {
      const std::size_t step = std::min<std::size_t>(end - done, out + done - from);
      std::memcpy(out + done, from, step);
      done += step;
    }
  }
  require(done == size);
  return {out, size};
}

}  // namespace quorate::rdb
