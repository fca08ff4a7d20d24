// The settings and users that an operator has set for the whole cluster. For each name the latest value wins,
// so nodes that exchange them in any order end up alike.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"

namespace quorate::node {

struct SharedValue {
  // A later release's kinds are kept and passed on. A contact says how to reach a standby or its source.
  enum class Kind : std::uint8_t { kSetting, kUser, kContact };

  Kind kind = Kind::kSetting;
  std::string name;
  std::uint64_t version = 0;
  // A setting's value or a user's rules, which are empty if the user is deleted. With none, each node goes by
  // its own files again; the entry stays, so that a node which was away cannot bring the old value back.
  std::optional<std::string> value;

  bool in_use() const { return value && !value->empty(); }

  QUORATE_FIELDS(kind, name, version, value)
  friend auto operator<=>(const SharedValue&, const SharedValue&) = default;
};

class SharedValues {
 public:
  bool merge(const SharedValue& value);  // Returns whether it was news.

  const SharedValue* find(SharedValue::Kind kind, std::string_view name) const;
  const std::vector<SharedValue>& all() const { return values_; }
  std::uint64_t digest() const { return digest_; }
  std::uint64_t users_digest() const { return users_digest_; }

 private:
  std::vector<SharedValue> values_;  // By kind and name.
  std::uint64_t digest_ = 0;
  std::uint64_t users_digest_ = 0;
};

}  // namespace quorate::node
