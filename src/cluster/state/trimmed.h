// The fields that level 4 added to the map are often zero or empty. Those at the end are then left out, so
// that they cost a large cluster's gossip nothing.
#pragma once

#include <string>
#include <tuple>

#include "base/codec.h"

namespace quorate::cluster {

// The first `kept` fields are always written.
void encode_trimmed(ByteWriter& out, const auto& value, std::size_t kept) {
  std::string body;
  ByteWriter fields(body);
  std::size_t count = 0, needed = 0;
  const auto write = [&](const auto& field) {
    const std::size_t start = body.size();
    encode(fields, field);
    if (++count <= kept || body.size() != start + 1 || body.back() != 0) needed = body.size();
  };
  std::apply([&](const auto&... field) { (write(field), ...); }, value.fields());
  body.resize(needed);
  out.string(body);
}

}  // namespace quorate::cluster
