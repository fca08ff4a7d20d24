// Frames on a link, each behind 8 bytes of size.
#pragma once

#include "base/bytes.h"
#include "node/links/links.h"

namespace quorate::node {

inline void send_sized(Links& links, LinkId link, std::string_view frame) {
  const std::uint64_t size = frame.size();
  links.send(link, {reinterpret_cast<const char*>(&size), sizeof size}, frame);
}

// Calls take(frame) for each whole frame, and returns how many bytes those are.
std::size_t take_sized(std::string_view bytes, const auto& take) {
  for (std::size_t used = 0;;) {
    ByteReader in(bytes.substr(used));
    const std::string_view frame = in.raw(in.fixed<std::uint64_t>());
    if (!in.ok()) return used;
    used = bytes.size() - in.left();
    take(frame);
  }
}

}  // namespace quorate::node
