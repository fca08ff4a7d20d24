#include "storage/ring_key.h"

#include <endian.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/check.h"
#include "os/entropy.h"
#include "os/openssl.h"

namespace quorate::storage {
namespace {

constexpr std::size_t kCipherBlockBytes = 16;
constexpr std::uint64_t kBeyondAnyLog = std::uint64_t{1} << 63;

const unsigned char* as_unsigned(const void* bytes) { return static_cast<const unsigned char*>(bytes); }

}  // namespace

RingKey::RingKey(FileSystem& files)
    : files_(files), key_(os::entropy<decltype(key_)>()), cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  saved_ = std::ranges::count(files.list(), kRingKeyName) > 0 &&
           files.open(kRingKeyName)->read(0, key_) == key_.size();
  os::require_openssl(
      EVP_EncryptInit_ex2(cipher_.get(), EVP_aes_128_ctr(), as_unsigned(key_.data()), nullptr, nullptr) == 1,
      "AES");
}

void RingKey::save() {
  const std::unique_ptr<File> file = files_.create(kRingKeyName);
  file->write(0, {key_.data(), key_.size()});
  file->sync();
  files_.sync_names();
  saved_ = true;
}

// A run writes each position once, and has a ring of its own, so no two bytes share a counter.
void RingKey::apply(RingId ring, std::uint64_t position, std::string_view bytes, char* into) {
  if (bytes.empty()) return;
  const std::array<std::uint64_t, 2> counter{ring.value, htobe64(position / kCipherBlockBytes)};
  const auto update = [&](const char* from, std::size_t size, char* to) {
    int done = 0;
    return EVP_EncryptUpdate(cipher_.get(), reinterpret_cast<unsigned char*>(to), &done, as_unsigned(from),
                             static_cast<int>(size)) == 1;
  };
  std::array<char, kCipherBlockBytes> skipped{};
  QUORATE_CHECK(EVP_EncryptInit_ex2(cipher_.get(), nullptr, nullptr, as_unsigned(counter.data()), nullptr) ==
                    1 &&
                update(skipped.data(), position % kCipherBlockBytes, skipped.data()) &&
                update(bytes.data(), bytes.size(), into));
}

std::uint64_t RingKey::fingerprint(RingId ring) {
  std::uint64_t value = 0;
  char* const bytes = reinterpret_cast<char*>(&value);
  apply(ring, kBeyondAnyLog, {bytes, sizeof value}, bytes);
  return value;
}

}  // namespace quorate::storage
