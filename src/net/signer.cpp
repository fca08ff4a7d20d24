#include "net/signer.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <array>

#include "base/check.h"

namespace quorate::net {
namespace {

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

Signer::Signer(std::string_view secret, std::string_view purpose) {
  EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  QUORATE_CHECK(algorithm != nullptr);
  context_ = {EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free};
  EVP_MAC_free(algorithm);
  std::string digest = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                              OSSL_PARAM_construct_end()};
  const std::string key = std::string(purpose) + ':' + std::string(secret);
  QUORATE_CHECK(EVP_MAC_init(context_.get(), bytes_of(key), key.size(), parameters.data()) == 1);
}

std::string Signer::tag(std::string_view message) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> full;
  std::size_t size = 0;
  QUORATE_CHECK(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
                EVP_MAC_update(context_.get(), bytes_of(message), message.size()) == 1 &&
                EVP_MAC_final(context_.get(), full.data(), &size, full.size()) == 1);
  return {full.begin(), full.begin() + kTagBytes};
}

bool Signer::verify(std::string_view message, std::string_view claimed) {
  return claimed.size() == kTagBytes && CRYPTO_memcmp(tag(message).data(), claimed.data(), kTagBytes) == 0;
}

}  // namespace quorate::net
