// Which clients may have cached which keys. Its owner bounds it, and tells the readers of each key that
// leaves.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "commands/string_map.h"

namespace quorate::commands {

class ReaderTable {
 public:
  using Readers = absl::InlinedVector<std::uint64_t, 2>;  // Clients' ids, in order.

  // Readers that have gone are forgotten when their key needs room for another.
  void add(std::string_view key, std::uint64_t reader, absl::FunctionRef<bool(std::uint64_t)> has_gone);
  Readers find(std::string_view key) const;
  Readers take(std::string_view key);
  // Forgets about a thousandth of the keys, and at least one. It must not be empty.
  void evict_some(absl::FunctionRef<void(const std::string& key, const Readers& readers)> tell);

  std::size_t keys() const { return keys_; }
  std::size_t items() const { return items_; }  // Pairs of a key and a reader.
  std::size_t bytes() const { return bytes_; }

 private:
  using Part = StringMap<Readers>;
  // So many keep the pause short when one of them grows.
  static constexpr std::size_t kParts = 1024;

  static std::size_t index_of(std::string_view key) { return std::hash<std::string_view>()(key) % kParts; }
  Part& part_of(std::string_view key) { return parts_[index_of(key)]; }
  void uncount(std::string_view key, const Readers& readers);
  void release(Part& part);

  std::vector<Part> parts_;  // None until a key is added.
  std::size_t next_to_evict_ = 0;
  std::size_t keys_ = 0;
  std::size_t items_ = 0;
  std::size_t bytes_ = 0;  // Zero when there is no key.
};

}  // namespace quorate::commands
