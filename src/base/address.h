// Where a node is reached.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"

namespace quorate {

inline constexpr std::uint16_t kBusPortOffset = 10000;

// An IP address or a name, with the port for clients, and where that node's bus is.
struct Address {
  std::string host;
  std::uint16_t port = 0;
  std::uint16_t bus_port = 0;  // Zero for kBusPortOffset above `port`.
  std::string bus_host;        // Empty for `host`.

  static std::optional<Address> parse(std::string_view text);  // "host:port" or "[v6]:port"
  // The same, perhaps followed by "@bus-port" or "@bus-host:bus-port".
  static std::optional<Address> parse_with_bus(std::string_view text);
  std::string text() const;
  std::string text_with_bus() const;  // Adds only what is not the default.
  Address bus() const;
  bool bus_has_name() const;  // Its bus is not given by an IP address.
  Address with_bus(const Address& bus) const;

  QUORATE_FIELDS(host, port, bus_port, bus_host)
  static constexpr std::size_t kFormat1Fields = 2;
  friend auto operator<=>(const Address&, const Address&) = default;
};

}  // namespace quorate
