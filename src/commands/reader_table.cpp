#include "commands/reader_table.h"

#include <algorithm>

namespace quorate::commands {
namespace {

constexpr std::size_t kBytesPerPlace = sizeof(std::string) + sizeof(ReaderTable::Readers) + 1;

std::size_t bytes_beside_place(std::string_view key, const ReaderTable::Readers& readers) {
  return key.size() + readers.capacity() * sizeof(std::uint64_t);
}

}  // namespace

void ReaderTable::add(std::string_view key, std::uint64_t reader,
                      absl::FunctionRef<bool(std::uint64_t)> has_gone) {
  parts_.resize(kParts);
  Part& part = part_of(key);
  const std::size_t places = part.capacity();
  const auto [entry, is_new] = part.try_emplace(key);
  Readers& readers = entry->second;
  if (std::ranges::binary_search(readers, reader)) return;
  if (!is_new) uncount(key, readers);
  if (readers.size() == readers.capacity()) {
    readers.erase(std::ranges::remove_if(readers, has_gone).begin(), readers.end());
    readers.reserve(2 * readers.size());
  }
  readers.insert(std::ranges::lower_bound(readers, reader), reader);
  ++keys_;
  items_ += readers.size();
  bytes_ += bytes_beside_place(key, readers) + (part.capacity() - places) * kBytesPerPlace;
}

ReaderTable::Readers ReaderTable::find(std::string_view key) const {
  if (keys_ == 0) return {};
  const Part& part = parts_[index_of(key)];
  const auto found = part.find(key);
  return found != part.end() ? found->second : Readers();
}

ReaderTable::Readers ReaderTable::take(std::string_view key) {
  if (keys_ == 0) return {};
  Part& part = part_of(key);
  const auto found = part.find(key);
  if (found == part.end()) return {};
  uncount(key, found->second);
  Readers readers = std::move(found->second);
  part.erase(found);
  if (part.empty()) release(part);
  return readers;
}

void ReaderTable::evict_some(absl::FunctionRef<void(const std::string&, const Readers&)> tell) {
  while (parts_[next_to_evict_ % kParts].empty()) ++next_to_evict_;
  Part& part = parts_[next_to_evict_++ % kParts];
  for (const auto& [key, readers] : part) {
    uncount(key, readers);
    tell(key, readers);
  }
  release(part);
}

void ReaderTable::uncount(std::string_view key, const Readers& readers) {
  --keys_;
  items_ -= readers.size();
  bytes_ -= bytes_beside_place(key, readers);
}

void ReaderTable::release(Part& part) {
  bytes_ -= part.capacity() * kBytesPerPlace;
  Part().swap(part);
}

}  // namespace quorate::commands
