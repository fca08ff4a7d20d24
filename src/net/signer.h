// Authenticates messages under the cluster secret, with HMAC-SHA-256 cut to 128 bits.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::net {

// For one thread. Signers for different purposes never agree on a tag.
class Signer {
 public:
  static constexpr std::size_t kTagBytes = 16;

  Signer(std::string_view secret, std::string_view purpose);

  // From now on it signs with the first of these, and accepts any.
  void use_secrets(std::span<const std::string> secrets);

  std::string tag(std::string_view message);
  bool verify(std::string_view message, std::string_view claimed);

 private:
  std::string purpose_;
  std::vector<std::shared_ptr<EVP_MAC_CTX>> contexts_;
};

}  // namespace quorate::net
