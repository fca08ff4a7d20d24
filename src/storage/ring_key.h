// The key that encrypts a folder's rings. It is kept only in the folder, so a ring that outlives its folder
// cannot be read.
#pragma once

#include <openssl/types.h>

#include <array>
#include <atomic>

#include "storage/file_system.h"

namespace quorate::storage {

inline const std::string kRingKeyName = "ring-key";

class RingKey {
 public:
  // The folder's key, or a new one if the folder has none.
  explicit RingKey(FileSystem& files);

  bool saved() const { return saved_; }
  // It may run beside the other calls. Throws std::system_error.
  void save();

  // Encrypts or decrypts the bytes of a ring that begin at this position of the log. They may stay in place.
  void apply(RingId ring, std::uint64_t position, std::string_view bytes, char* into);
  // Tells this key from another, and gives nothing away.
  std::uint64_t fingerprint(RingId ring);

 private:
  FileSystem& files_;
  std::array<char, 16> key_;
  std::atomic<bool> saved_ = false;
  std::shared_ptr<EVP_CIPHER_CTX> cipher_;
};

}  // namespace quorate::storage
