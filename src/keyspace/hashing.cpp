#include "keyspace/hashing.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>

namespace quorate::keyspace {
namespace {

auto table_secret = [] {
  std::array<std::uint32_t, XXH3_SECRET_DEFAULT_SIZE / sizeof(std::uint32_t)> secret;
  std::random_device device;
  std::ranges::generate(secret, std::ref(device));
  return secret;
}();

}  // namespace

void seed_tables(std::string_view secret) {
  XXH3_generateSecret(table_secret.data(), sizeof table_secret, secret.data(), secret.size());
}

std::uint64_t hash_key(std::string_view key) {
  return XXH3_64bits_withSecret(key.data(), key.size(), table_secret.data(), sizeof table_secret);
}

Digest& Digest::add(std::string_view bytes) {
  state_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), state_);
  return *this;
}

Digest& Digest::add(std::uint64_t number) {
  return add(std::string_view(reinterpret_cast<const char*>(&number), sizeof number));
}

}  // namespace quorate::keyspace
