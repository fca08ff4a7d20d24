#include "net/signer.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "os/openssl.h"

namespace quorate::net {
namespace {

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::shared_ptr<EVP_MAC_CTX> context_for(const std::string& key) {
  EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  os::require_openssl(algorithm != nullptr, "HMAC");
  std::shared_ptr<EVP_MAC_CTX> context(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  EVP_MAC_free(algorithm);
  std::string digest = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                              OSSL_PARAM_construct_end()};
  os::require_openssl(EVP_MAC_init(context.get(), bytes_of(key), key.size(), parameters.data()) == 1,
                      "SHA-256");
  return context;
}

std::string tag_under(EVP_MAC_CTX* context, std::string_view message) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> full;
  std::size_t size = 0;
  QUORATE_CHECK(EVP_MAC_init(context, nullptr, 0, nullptr) == 1 &&
                EVP_MAC_update(context, bytes_of(message), message.size()) == 1 &&
                EVP_MAC_final(context, full.data(), &size, full.size()) == 1);
  return {full.begin(), full.begin() + Signer::kTagBytes};
}

}  // namespace

Signer::Signer(std::string_view secret, std::string_view purpose) : purpose_(purpose) {
  use_secrets(std::array{std::string(secret)});
}

void Signer::use_secrets(std::span<const std::string> secrets) {
  contexts_.clear();
  for (const std::string& secret : secrets) contexts_.push_back(context_for(purpose_ + ':' + secret));
}

std::string Signer::tag(std::string_view message) { return tag_under(contexts_.front().get(), message); }

bool Signer::verify(std::string_view message, std::string_view claimed) {
  return claimed.size() == kTagBytes && std::ranges::any_of(contexts_, [&](const auto& context) {
           return CRYPTO_memcmp(tag_under(context.get(), message).data(), claimed.data(), kTagBytes) == 0;
         });
}

}  // namespace quorate::net
