#include "node/live/shared_values.h"

#include <xxhash.h>

#include <algorithm>

namespace quorate::node {
namespace {

using Key = std::pair<SharedValue::Kind, std::string_view>;

Key key_of(const SharedValue& value) { return {value.kind, value.name}; }

// Not of its encoding, which a later release may lengthen.
std::uint64_t hash_of(const SharedValue& value) {
  const std::string bytes = encoded(value.kind) + encoded(value.name) + encoded(value.value);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), value.version);
}

}  // namespace

const SharedValue* SharedValues::find(SharedValue::Kind kind, std::string_view name) const {
  const auto found = std::ranges::lower_bound(values_, Key(kind, name), {}, key_of);
  return found != values_.end() && key_of(*found) == Key(kind, name) ? &*found : nullptr;
}

bool SharedValues::merge(const SharedValue& value) {
  std::uint64_t change = hash_of(value);
  const auto place = std::ranges::lower_bound(values_, key_of(value), {}, key_of);
  if (place == values_.end() || key_of(*place) != key_of(value)) {
    values_.insert(place, value);
  } else if (*place < value) {
    change -= hash_of(std::exchange(*place, value));
  } else {
    return false;
  }
  digest_ += change;
  if (value.kind == SharedValue::Kind::kUser) users_digest_ += change;
  return true;
}

}  // namespace quorate::node
