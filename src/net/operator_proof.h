// How an operator's tool shows a node that is cut off that it knows the cluster secret, or can read the
// node's folder. Neither the secret nor the folder's key crosses the network.
#pragma once

#include <absl/strings/escaping.h>

#include <string>
#include <string_view>

#include "net/signer.h"

namespace quorate::net {

// In a node's folder. Each run writes a new key there.
inline constexpr std::string_view kOperatorKeyFile = "operator-key";

inline std::string operator_proof(std::string_view key, std::string_view challenge) {
  return absl::BytesToHexString(Signer(key, "quorate operator").tag(challenge));
}

}  // namespace quorate::net
