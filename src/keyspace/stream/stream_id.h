// The id of a stream entry.
#pragma once

#include <charconv>
#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/codec.h"

namespace quorate::keyspace {

struct StreamId {
  std::uint64_t millis = 0;
  std::uint64_t sequence = 0;

  static constexpr StreamId max() { return {UINT64_MAX, UINT64_MAX}; }
  std::optional<StreamId> next() const {
    if (*this == max()) return std::nullopt;
    return StreamId{millis + (sequence == UINT64_MAX), sequence + 1};
  }
  std::optional<StreamId> previous() const {
    if (*this == StreamId{}) return std::nullopt;
    return StreamId{millis - (sequence == 0), sequence - 1};
  }

  QUORATE_FIXED_FIELDS(millis, sequence)
  friend constexpr auto operator<=>(const StreamId&, const StreamId&) = default;
};

// "1700000000000-3"
class StreamIdText {
 public:
  explicit StreamIdText(StreamId id) {
    char* end = std::to_chars(text_, text_ + 20, id.millis).ptr;
    *end++ = '-';
    size_ = std::to_chars(end, end + 20, id.sequence).ptr - text_;
  }
  std::string_view view() const { return {text_, size_}; }

 private:
  char text_[41];
  std::size_t size_;
};

}  // namespace quorate::keyspace
