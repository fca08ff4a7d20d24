#include "storage/ring.h"

#include <algorithm>

namespace quorate::storage {

std::array<std::span<char>, 2> places_in(std::span<char> region, std::uint64_t from, std::uint64_t to) {
  const std::size_t offset = from % region.size();
  const std::size_t first = std::min(to - from, region.size() - offset);
  return {region.subspan(offset, first), region.first(to - from - first)};
}

std::optional<std::uint64_t> Ring::stage(std::initializer_list<std::string_view> parts) {
  std::uint64_t at = head();
  std::size_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  if (at + size - tail() > capacity()) return std::nullopt;
  for (const std::string_view part : parts) {
    const auto [first, rest] = places_in(region_, at, at + part.size());
    part.copy(first.data(), first.size());
    part.copy(rest.data(), rest.size(), first.size());
    at += part.size();
  }
  return at;
}

Ring::Slice Ring::read(std::uint64_t from, std::uint64_t to) const {
  const auto [first, rest] = places_in(region_, from, to);
  return {{std::string_view(first.data(), first.size()), std::string_view(rest.data(), rest.size())},
          from % capacity()};
}

}  // namespace quorate::storage
