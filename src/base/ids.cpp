#include "base/ids.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

namespace quorate {

std::optional<NodeId> NodeId::parse(std::string_view hex) {
  NodeId id;
  if (hex.size() != 2 * id.bytes.size() || !std::ranges::all_of(hex, absl::ascii_isxdigit))
    return std::nullopt;
  std::ranges::copy(absl::HexStringToBytes({hex.data(), hex.size()}), id.bytes.begin());
  return id;
}

std::string NodeId::hex() const {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace quorate
