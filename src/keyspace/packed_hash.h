// A small hash as one run of bytes: the count of fields, then each name and value behind a byte of size.
// Its fields have no deadlines.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "keyspace/field.h"

namespace quorate::keyspace {

class PackedHash {
 public:
  static constexpr std::size_t kMaxFields = 128;
  static constexpr std::size_t kMaxBytes = 8192;
  static constexpr std::string_view kEmpty{"\0", 1};

  static bool can_hold(const Field& field) {
    return field.name.size() <= UINT8_MAX && field.value.size() <= UINT8_MAX && field.deadline == kNoDeadline;
  }
  static std::size_t size_of(const Field& field) { return 2 + field.name.size() + field.value.size(); }
  // Writes one name or value, and returns its end.
  static char* write(char* at, std::string_view text) {
    *at++ = static_cast<char>(text.size());
    return at + text.copy(at, text.size());
  }
  static bool valid(std::string_view bytes) {
    ByteReader in(bytes);
    for (unsigned texts = 2 * in.fixed<std::uint8_t>(); texts != 0; --texts) in.raw(in.fixed<std::uint8_t>());
    return in.done();
  }

  explicit PackedHash(std::string_view bytes) : bytes_(bytes) {}

  std::size_t size() const { return static_cast<std::uint8_t>(bytes_[0]); }
  bool has_room(const Field& field) const {
    return size() < kMaxFields && bytes_.size() + size_of(field) <= kMaxBytes;
  }
  // Where the size byte of one of this hash's names or values lies.
  std::size_t offset_of(std::string_view text) const { return text.data() - 1 - bytes_.data(); }

  std::optional<Field> find(std::string_view name) const {
    for (const char* at = bytes_.data() + 1; at != bytes_.end();) {
      const Field field = take(at);
      // Names tend to share their beginnings, so the last byte settles most comparisons.
      if (field.name.size() == name.size() && (name.empty() || field.name.back() == name.back()) &&
          field.name == name) {
        return field;
      }
    }
    return std::nullopt;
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
  static Field take(const char*& at) {
    const std::string_view name(at + 1, static_cast<std::uint8_t>(*at));
    const std::string_view value(name.end() + 1, static_cast<std::uint8_t>(*name.end()));
    at = value.end();
    return {name, value};
  }

  std::string_view bytes_;
};

}  // namespace quorate::keyspace
