#include "rdb/value.h"

#include <xxhash.h>

#include <algorithm>
#include <charconv>

namespace quorate::rdb {
namespace {

class Hasher {
 public:
  Hasher& add(std::string_view bytes) {
    state_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), state_);
    return *this;
  }
  template <typename Plain>
  Hasher& add(const Plain& plain) {
    return add(std::string_view(reinterpret_cast<const char*>(&plain), sizeof plain));
  }
  std::uint64_t value() const { return state_; }

 private:
  std::uint64_t state_ = 0;
};

std::uint64_t digest_of(const Stream::Group& group) {
  Hasher hasher;
  hasher.add(group.name).add(group.last_delivered);
  for (const Stream::Pending& pending : group.pending)
    hasher.add(pending.id).add(pending.consumer).add(pending.delivered).add(pending.deliveries);
  return hasher.value();
}

}  // namespace

char* Value::allocate(std::size_t size) {
  constexpr std::size_t kFirstChunk = 256, kLargestChunk = 64 << 10;
  if (chunks_.empty() || chunks_.front().capacity() - chunks_.front().size() < size) {
    const std::size_t usual =
        chunks_.empty() ? kFirstChunk : std::min(2 * chunks_.front().size(), kLargestChunk);
    chunks_.emplace_front().reserve(std::max(size, usual));
  }
  std::string& chunk = chunks_.front();
  chunk.resize(chunk.size() + size);
  return chunk.data() + chunk.size() - size;
}

std::string_view Value::keep(std::string_view bytes) {
  char* const kept = allocate(bytes.size());
  return {kept, bytes.copy(kept, bytes.size())};
}

std::string_view Value::keep(std::int64_t number) {
  char text[20];
  return keep(std::string_view(text, std::to_chars(text, std::end(text), number).ptr));
}

std::optional<std::uint64_t> digest(const Value& value, std::int64_t horizon) {
  using Kind = Value::Kind;
  const std::vector<std::string_view>& strings = value.strings;
  Hasher ordered;
  std::uint64_t unordered = 0;
  switch (value.kind) {
    case Kind::kSet:
      for (const std::string_view member : strings) unordered += Hasher().add(member).value();
      break;
    case Kind::kSortedSet:
      // Some encodings turn -0 into 0, and so does this addition.
      for (std::size_t i = 0; i < strings.size(); ++i)
        unordered += Hasher().add(strings[i]).add(value.scores[i] + 0.0).value();
      break;
    case Kind::kHash: {
      bool any = false;
      for (std::size_t i = 0; i < strings.size() / 2; ++i) {
        const std::int64_t deadline = value.deadlines.empty() ? 0 : value.deadlines[i];
        if (deadline != 0 && deadline <= horizon) continue;
        unordered += Hasher().add(strings[2 * i]).add(strings[2 * i + 1]).add(deadline).value();
        any = true;
      }
      if (!any) return std::nullopt;
      break;
    }
    case Kind::kStream:
      ordered.add(value.stream.last_id).add(value.stream.max_deleted_id).add(value.stream.entries_added);
      for (const Stream::Entry& entry : value.stream.entries) ordered.add(entry.id).add(entry.pairs);
      for (const Stream::Group& group : value.stream.groups) unordered += digest_of(group);
      [[fallthrough]];
    case Kind::kString:
    case Kind::kList:
      for (const std::string_view element : strings) ordered.add(element);
  }
  return ordered.add(value.kind).add(unordered).value();
}

}  // namespace quorate::rdb
