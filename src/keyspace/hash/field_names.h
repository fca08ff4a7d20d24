// Short codes for the field names that many hashes share, so that a packed hash need not spell them out.
// A name that has been stored often gets a code for good, while codes last. Codes belong to the thread, or to
// several that share them for a time, and never leave the process.
#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace quorate::keyspace {

class FieldNames {
 public:
  static constexpr std::size_t kCodes = 191;

  struct Shared {
    std::mutex mutex;
    std::vector<std::string> names;  // By code.
  };
  // Threads that share give a name the same code. Only the first of them may have codes already.
  void share(Shared& shared);
  // Afterwards this thread can read the others' hashes.
  void stop_sharing();

  std::string_view name(unsigned code) const { return {names_[code].text, names_[code].size}; }
  // Call it once each time that the name is to be stored.
  std::optional<unsigned> code_for(std::string_view name) {
    // Hashes of one kind name their fields in the same order.
    std::uint8_t& guess = next_[last_];
    if (guess >= count_ || !same_bytes(this->name(guess), name)) {
      const std::optional<unsigned> code = look_up(name);
      if (!code) return std::nullopt;
      guess = *code;
    }
    return last_ = guess;
  }

 private:
  static constexpr std::size_t kCells = 1024;
  static constexpr unsigned kUsesToEarnCode = 64;

  struct Name {
    std::uint8_t size;
    char text[31];
  };
  // The name that leads among those with this cell, and by how many uses.
  struct Candidate {
    std::uint16_t fingerprint;
    std::uint8_t lead;
  };

  std::optional<unsigned> look_up(std::string_view name);
  std::optional<unsigned> award(std::string_view name);
  unsigned add(std::string_view name);
  void learn_shared();

  std::array<Name, kCodes> names_{};
  std::array<std::uint8_t, kCodes> next_{};  // The code that followed each, last time.
  unsigned last_ = 0;
  std::array<std::uint8_t, kCells> index_{};  // Codes plus one, with linear probing.
  std::array<Candidate, kCells> candidates_{};
  unsigned count_ = 0;
  unsigned clashes_ = 0;
  Shared* shared_ = nullptr;
};

inline constinit thread_local FieldNames field_names;

}  // namespace quorate::keyspace
