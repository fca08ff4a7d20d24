// Binary encoding for messages and files: little-endian integers, varints and length-prefixed strings.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace quorate {

static_assert(std::endian::native == std::endian::little);

template <typename Plain>
Plain load(const void* from) {
  static_assert(std::is_trivially_copyable_v<Plain>);
  Plain value;
  std::memcpy(static_cast<void*>(&value), from, sizeof value);
  return value;
}

template <typename Plain>
void store(void* to, const Plain& value) {
  std::memcpy(to, &value, sizeof value);
}

// The same as ==. The library's comparison reads 32 bytes at a time, which for a short string often fetches
// another cache line.
inline bool same_bytes(std::string_view left, std::string_view right) {
  const std::size_t size = left.size();
  if (size != right.size()) return false;
  const auto differ = [&]<typename Word>(Word, std::size_t at) {
    return load<Word>(left.data() + at) ^ load<Word>(right.data() + at);
  };
  if (size > 32) return left == right;
  if (size >= 8) {
    std::uint64_t difference = differ(std::uint64_t{}, size - 8);
    for (std::size_t at = 0; at + 8 < size; at += 8) difference |= differ(std::uint64_t{}, at);
    return difference == 0;
  }
  if (size >= 4) return (differ(std::uint32_t{}, 0) | differ(std::uint32_t{}, size - 4)) == 0;
  return size == 0 ||
         (left[0] == right[0] && left[size / 2] == right[size / 2] && left.back() == right.back());
}

// The same as memcpy, and returns the end of the copy. Where it knows that a string is short, GCC copies it
// with an instruction that takes dozens of cycles to start.
inline char* copy_bytes(char* to, std::string_view bytes) {
  const std::size_t size = bytes.size();
  const auto copy = [&]<typename Word>(Word, std::size_t at) {
    store(to + at, load<Word>(bytes.data() + at));
  };
  if (size > 16) {
    std::size_t unknown = size;
    asm("" : "+r"(unknown));
    std::memcpy(to, bytes.data(), unknown);
  } else if (size >= 8) {
    copy(std::uint64_t{}, 0);
    copy(std::uint64_t{}, size - 8);
  } else if (size >= 4) {
    copy(std::uint32_t{}, 0);
    copy(std::uint32_t{}, size - 4);
  } else if (size > 0) {
    to[0] = bytes[0];
    to[size / 2] = bytes[size / 2];
    to[size - 1] = bytes.back();
  }
  return to + size;
}

// Appends to a string that the caller owns.
class ByteWriter {
 public:
  explicit ByteWriter(std::string& out) : out_(out) {}

  template <typename Plain>
  void fixed(const Plain& value) {
    out_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  void varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) out_.push_back(static_cast<char>(value | 0x80));
    out_.push_back(static_cast<char>(value));
  }
  void raw(std::string_view bytes) { out_.append(bytes); }
  void string(std::string_view bytes) {
    varint(bytes.size());
    raw(bytes);
  }
  std::string& bytes() const { return out_; }

 private:
  std::string& out_;
};

// Reads untrusted bytes. A read past the end yields zeros and turns ok() false for good.
class ByteReader {
 public:
  explicit ByteReader(std::string_view in) : in_(in) {}

  template <typename Plain>
  Plain fixed() {
    const std::string_view bytes = raw(sizeof(Plain));
    return ok_ ? load<Plain>(bytes.data()) : Plain{};
  }
  std::uint64_t varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !in_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(in_.front());
      in_.remove_prefix(1);
      value |= static_cast<std::uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    fail();
    return 0;
  }
  std::string_view raw(std::size_t size) {
    if (size > in_.size()) {
      fail();
      return {};
    }
    const std::string_view bytes(in_.data(), size);
    in_.remove_prefix(size);
    return bytes;
  }
  std::string_view string() { return raw(varint()); }
  std::string_view rest() { return raw(in_.size()); }

  std::size_t left() const { return in_.size(); }
  bool ok() const { return ok_; }
  bool done() const { return ok_ && in_.empty(); }
  void fail() {
    ok_ = false;
    in_ = {};
  }

 private:
  std::string_view in_;
  bool ok_ = true;
};

}  // namespace quorate
