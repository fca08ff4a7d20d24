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

}  // namespace quorate
