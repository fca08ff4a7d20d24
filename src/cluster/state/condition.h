// A shard's state, in words for operators and clients.
#pragma once

#include <string>
#include <string_view>

#include "cluster/state/succession.h"

namespace quorate::cluster {

struct Condition {
  enum class State { kOk, kShort, kReadOnly, kElecting, kDown };
  State state;
  std::string why;  // Empty for kOk.

  bool led() const { return state <= State::kReadOnly; }
};

Condition condition_of(const Map& map, const Record& record);

std::string_view in_words(Proof proof);

}  // namespace quorate::cluster
