#include "base/address.h"

#include "base/numbers.h"

namespace quorate {

std::optional<Address> Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const auto port = parse_decimal<std::uint16_t>(text.substr(colon + 1)).value_or(0);
  if (host.empty() || port == 0) return std::nullopt;
  return Address{std::string(host), port};
}

std::string Address::text() const {
  return (host.find(':') == std::string::npos ? host : '[' + host + ']') + ':' + std::to_string(port);
}

std::optional<Address> Address::parse_with_bus(std::string_view text) {
  const std::size_t at = text.find('@');
  const std::optional<Address> address = parse(text.substr(0, at));
  if (!address || at == std::string_view::npos) return address;
  const std::string_view rest = text.substr(at + 1);
  const auto port = parse_decimal<std::uint16_t>(rest).value_or(0);
  const std::optional<Address> bus = port != 0 ? Address{address->host, port} : parse(rest);
  return bus ? std::optional(address->with_bus(*bus)) : std::nullopt;
}

std::string Address::text_with_bus() const {
  if (!bus_host.empty()) return text() + '@' + bus().text();
  return bus_port == 0 ? text() : text() + '@' + std::to_string(bus_port);
}

Address Address::bus() const {
  return {bus_host.empty() ? host : bus_host,
          static_cast<std::uint16_t>(bus_port == 0 ? port + kBusPortOffset : bus_port)};
}

bool Address::bus_has_name() const {
  const std::string& name = bus_host.empty() ? host : bus_host;
  return name.find(':') == std::string::npos && name.find_first_not_of("0123456789.") != std::string::npos;
}

Address Address::with_bus(const Address& bus) const {
  return {host, port, bus.port == port + kBusPortOffset ? std::uint16_t{0} : bus.port,
          bus.host == host ? "" : bus.host};
}

}  // namespace quorate
