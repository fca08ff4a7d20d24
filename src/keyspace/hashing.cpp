#include "keyspace/hashing.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>

namespace quorate::keyspace {
namespace {

const auto kSecret = [] {
  std::array<std::uint32_t, XXH3_SECRET_DEFAULT_SIZE / sizeof(std::uint32_t)> secret;
  std::random_device device;
  std::ranges::generate(secret, std::ref(device));
  return secret;
}();

}  // namespace

std::uint64_t hash_key(std::string_view key) {
  return XXH3_64bits_withSecret(key.data(), key.size(), kSecret.data(), sizeof kSecret);
}

Digest& Digest::add(std::string_view bytes) {
  state_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), state_);
  return *this;
}

Digest& Digest::add(std::uint64_t number) {
  return add(std::string_view(reinterpret_cast<const char*>(&number), sizeof number));
}

}  // namespace quorate::keyspace
