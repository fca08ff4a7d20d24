// Reads the numbers and strings that a payload is made of. Every method throws Malformed or Unsupported.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "rdb/payload.h"

namespace quorate::rdb {

inline void require(bool condition) {
  if (!condition) throw Malformed();
}

class Cursor {
 public:
  explicit Cursor(std::string_view bytes) : rest_(bytes) {}

  std::size_t left() const { return rest_.size(); }
  std::uint8_t peek() const { return Cursor(*this).byte(); }
  std::uint8_t byte() { return raw(1).front(); }
  std::string_view raw(std::uint64_t size) {
    require(size <= rest_.size());
    return std::exchange(rest_, rest_.substr(size)).substr(0, size);
  }
  template <typename Plain>
  Plain little_endian() {
    return load<Plain>(raw(sizeof(Plain)).data());
  }
  std::int64_t signed_little_endian(unsigned bytes);
  std::uint64_t big_endian(unsigned bytes);

 private:
  std::string_view rest_;
};

// The body of a payload, on its way into a Value.
class Input : public Cursor {
 public:
  Input(std::string_view body, Value& into, Allowance allowance = Allowance())
      : Cursor(body), value(into), allowance_(allowance) {}

  std::uint64_t length();
  // A length that counts things of a byte or more, which follow.
  std::uint64_t count();
  std::string_view string();  // Plain, a number or compressed.
  // Appends to the value's strings.
  void add(std::string_view element) {
    charge(sizeof element + element.size());
    value.strings.push_back(element);
  }
  // Counts towards kMaxUnpackedBytes.
  void charge(std::uint64_t bytes);

  Value& value;

 private:
  std::string_view decompress();

  Allowance allowance_;
  std::uint64_t charged_ = 0;
  std::uint64_t decompressed_ = 0;
};

}  // namespace quorate::rdb
