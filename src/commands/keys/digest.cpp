#include "commands/keys/digest.h"

// The direct functions of this version need no provider, which costs a lookup on each call and much memory.
#define OPENSSL_API_COMPAT 10101

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

namespace quorate::commands {
namespace {

template <std::size_t kSize, typename State>
std::string hex_digest(int (*start)(State*), int (*add)(State*, const void*, std::size_t),
                       int (*finish)(unsigned char*, State*), std::string_view bytes) {
  State state;
  unsigned char digest[kSize];
  start(&state);
  add(&state, bytes.data(), bytes.size());
  finish(digest, &state);
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest), kSize});
}

}  // namespace

std::string sha1_hex(std::string_view bytes) {
  return hex_digest<SHA_DIGEST_LENGTH>(SHA1_Init, SHA1_Update, SHA1_Final, bytes);
}

std::string sha256_hex(std::string_view bytes) {
  return hex_digest<SHA256_DIGEST_LENGTH>(SHA256_Init, SHA256_Update, SHA256_Final, bytes);
}

}  // namespace quorate::commands
