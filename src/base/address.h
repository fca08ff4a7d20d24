// Where a node is reached.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"

namespace quorate {

inline constexpr std::uint16_t kBusPortOffset = 10000;

// An IP address or a name, with the port for clients. The node's bus is kBusPortOffset higher.
struct Address {
  std::string host;
  std::uint16_t port = 0;

  static std::optional<Address> parse(std::string_view text);  // "host:port" or "[v6]:port"
  std::string text() const;
  Address bus() const { return {host, static_cast<std::uint16_t>(port + kBusPortOffset)}; }

  QUORATE_FIELDS(host, port)
  friend auto operator<=>(const Address&, const Address&) = default;
};

}  // namespace quorate
