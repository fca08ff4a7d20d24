// A small hash as one run of bytes: the count of fields, then each name and value behind a byte of size. In
// place of a name there may be a single byte, above kLongestName, for its code in field_names. The fields
// have no deadlines.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/check.h"
#include "keyspace/hash/field.h"
#include "keyspace/hash/field_names.h"

namespace quorate::keyspace {

class PackedHash {
 public:
  static constexpr std::size_t kLongestName = 64;
  static constexpr std::size_t kMaxFields = 128;
  static constexpr std::size_t kMaxBytes = 8192;
  static constexpr std::size_t kMaxFieldBytes = 2 + kLongestName + UINT8_MAX;
  static constexpr std::string_view kEmpty{"\0", 1};

  // A field, with where its bytes begin and end.
  struct Found {
    Field field;
    std::size_t begin;
    std::size_t end;
  };

  static bool can_hold(const Field& field) {
    return field.name.size() <= kLongestName && field.value.size() <= UINT8_MAX &&
           field.deadline == kNoDeadline;
  }
  static bool has_room(std::size_t fields, std::size_t bytes) {
    return fields < kMaxFields && bytes + kMaxFieldBytes <= kMaxBytes;
  }
  // Names tend to share their beginnings, so the last byte settles most comparisons.
  static bool same_name(std::string_view left, std::string_view right) {
    return left.size() == right.size() && (left.empty() || left.back() == right.back()) && left == right;
  }
  // These return the end of what they wrote.
  [[gnu::always_inline]] static char* write(char* at, std::string_view text) {
    *at++ = static_cast<char>(text.size());
    return copy_bytes(at, text);
  }
  [[gnu::always_inline]] static char* write(char* at, const Field& field) {
    const std::optional<unsigned> code = field_names.code_for(field.name);
    if (!code) return write(write(at, field.name), field.value);
    *at = static_cast<char>(kFirstCode + *code);
    return write(at + 1, field.value);
  }

  explicit PackedHash(std::string_view bytes) : bytes_(bytes) {}

  std::size_t size() const { return static_cast<std::uint8_t>(bytes_[0]); }
  bool has_room() const { return has_room(size(), bytes_.size()); }

  std::optional<Found> locate(std::string_view name) const {
    for (const char* at = bytes_.data() + 1; at != bytes_.end();) {
      const std::size_t begin = at - bytes_.data();
      const Field field = take(at);
      if (same_name(field.name, name)) {
        return Found{field, begin, static_cast<std::size_t>(at - bytes_.data())};
      }
    }
    return std::nullopt;
  }
  std::optional<Field> find(std::string_view name) const {
    const std::optional<Found> found = locate(name);
    return found ? std::optional(found->field) : std::nullopt;
  }
  Field at(std::size_t index) const {
    const char* at = bytes_.data() + 1;
    for (; index != 0; --index) take(at);
    return take(at);
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const char* at = bytes_.data() + 1; at != bytes_.end();) visit(take(at));
  }

 private:
  static constexpr unsigned kFirstCode = kLongestName + 1;
  static_assert(kFirstCode + FieldNames::kCodes == 256);

  static Field take(const char*& at) {
    const unsigned first = static_cast<std::uint8_t>(*at++);
    const std::string_view name =
        first >= kFirstCode ? field_names.name(first - kFirstCode) : std::string_view(at, first);
    if (first < kFirstCode) at += first;
    const std::string_view value(at + 1, static_cast<std::uint8_t>(*at));
    at = value.end();
    return {name, value};
  }

  std::string_view bytes_;
};

// A packed hash as it travels and is saved: the same, but with every name spelled out.
class SpelledHash {
 public:
  SpelledHash() { bytes_[0] = 0; }
  explicit SpelledHash(PackedHash hash) : SpelledHash() {
    hash.for_each([&](const Field& field) { add(field); });
  }
  SpelledHash(const SpelledHash&) = delete;

  // The fields must be those of a packed hash.
  void add(const Field& field) {
    QUORATE_CHECK(bytes().size() + 2 + field.name.size() + field.value.size() <= bytes_.size());
    end_ = PackedHash::write(PackedHash::write(end_, field.name), field.value);
    ++bytes_[0];
  }
  std::string_view bytes() const { return {bytes_.data(), end_}; }

  // Visits the fields of untrusted bytes, and returns whether they were well formed.
  template <typename Visit>
  static bool read(std::string_view bytes, Visit visit) {
    ByteReader in(bytes);
    for (unsigned left = in.fixed<std::uint8_t>(); left != 0; --left) {
      const Field field{in.raw(in.fixed<std::uint8_t>()), in.raw(in.fixed<std::uint8_t>())};
      if (in.ok()) visit(field);
    }
    return in.done();
  }

 private:
  std::array<char, PackedHash::kMaxBytes + PackedHash::kMaxFields * PackedHash::kLongestName> bytes_;
  char* end_ = bytes_.data() + 1;
};

}  // namespace quorate::keyspace
